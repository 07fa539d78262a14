# A following audit gave up on an export while replicas were starting

**Found by** a test of restores, `a_restored_venue_holds_until_a_statement_is_within_its_limit`, which failed once on a loaded machine.

**How it showed.** The audit ended with "no three replicas gave the same state: this replica is starting or rejoining".

**Cause.** Its three attempts came with no pause, so all of them could fall in one restart.

**Fix.** It tries once a second, at least three times and for at least 30 s.

**Cost.** An audit of a ledger that cannot export fails after 30 s, and not at once.

**What failed on the way.** Nothing.

**Test.** The test that showed it. No test forces the timing.
