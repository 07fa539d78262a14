# A lock in a pause counted at a price that had already fallen

**Found by.** An independent test of paused sweeps.

**How it showed.** FERRO fell from 100 to 60 during a sweep. A bankrupt long then locked 2,100 FERRO, was passed over, and left the fund a debt of $77,600.

**Cause.** Prices stand still in a pause, and solvency counted the lock at the price in force.

**Fix.** From version 5 such a lock is treated as unreported, and counts toward solvency at the lower price. No report vouches for a lock while a pause hides a fall.

**Cost.** It backs new risk only from the first report after the pause.

**Test.** `a_lock_in_a_pause_counts_at_the_price_that_was_accepted_meanwhile`, and the audit's `losses.rs`.
