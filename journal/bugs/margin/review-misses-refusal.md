# `review` did not say that a proposal was outdated or late

**Found by:** the independent check of the history, script `history/review-misses-refusal`.

**How it showed:** It said "Run it", and `submit` was refused.

**Cause:** It was given only the operation.

**Fix:** It checks the deadline, the last restore, and the setting's last change, which the new query `LastChange` gives.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_proposal_never_undoes_a_change_that_ran_after_it_was_drawn_up` in crates/tidewater/tests.
