# In an outage, what-ifs waited 40 s and said `overloaded`

**Found by** the project's own review.

**How it showed.** With the venue down, only the first few queued what-ifs got `unavailable`.

**Cause.** Each took its turn, and then spent 10 s of it failing to fetch the venue's state.

**Fix.** Callers wait for the copy before they queue, and share a fetch's failure.

**Cost.** A caller's 30 s in the queue count from when there is a copy.

**Test.** `what_ifs_that_come_together_in_an_outage_are_all_told_of_it` in `crates/tidewater/tests/tidewater/risk.rs`.
