# The second party could not plan a repair

**Found by** an independent check of the operators' tools, as `second-party-cannot-plan-repair`.

**How it showed.** Once one party had run its half, `plan-repair` told the other that the same ten cards were not new.

**Cause.** The plan took both ends' present keys for old ones, and chose an epoch above both.

**Fix.** If one end has run its half with exactly these keys, and the other still can, the plan is that half's counterpart.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** Every repair in crates/tidewater/tests/tidewater/operating plans again between the two halves.
