# One failed rename hid a sealed segment for an hour

**Found by** an independent test of power cuts and failing disks.

**How it showed.** The rename from `.pending` failed once. The segment's entries were a gap until the next segment was due, though `verify` called it `present`.

**Cause.** Only a start or a new segment tried the rename again.

**Fix.** The sealer notes that the name is owed, and each step gives it before anything else.

**Cost.** None.

**Test.** `a_segment_that_failed_to_take_its_name_takes_it_at_the_next_step` in `crates/access/history/tests/history/copies.rs`.
