# A last seizure ignored a mark that was accepted and waiting

**Found by.** An independent test of version 5's money rules. Making old prices come back together caused it, and no release had it.

**How it showed.** The feeds of BTC and SOL turned old together. BTC's returned 25% lower and waited for SOL's, and a lien lapsed in those 10 s. Only 10% of margin was kept,
the claim was sealed, and the new mark bankrupted its owner. The short got $10,000 of $25,000, and 29,955 SALT went home.

**Cause.** `reported_loss` knew of a suspect report, but not of an accepted price that was kept out of force.

**Fix.** From version 5 it takes the worse of the two for an old mark. Putting the seizure off until the wait ends was rejected, as that uses up the window in which it must land.

**Cost.** More of such a claim becomes cash. A waiting fall in an asset's own price still holds no units: its owner is charged when the price comes into force.

**Test.** `a_last_seizure_pays_for_a_mark_that_waits_for_another` in the venue's `overlapping_doubts.rs`.
