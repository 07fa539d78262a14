# A rotation brought back the keys of a repair that never ended

**Found by** an independent tester of the operators' tools, script `rotation-revives-keys-of-unfinished-repair`.

**How it showed.** `rotate-keys` with one card filled the other four seats with stolen keys, from a suspended link whose repair had never ended.

**Cause.** Links were ordered by the block in which their repair ended, which is above every block until it does.

**Fix.** They are ordered by the block in which this ledger ran its half, and a frozen link comes last.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `the_latest_keys_are_not_those_of_a_repair_that_never_ended` in the ledger crate.
