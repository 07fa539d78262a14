# A repair that leaves a pool under its held units stops the venue

**Found by** an independent test of 0.5.0, script `halts/repair-under-a-short-reserve-stops-the-venue`, and `halts/repair-with-a-hold-in-flight-stops-the-venue`.

**How it showed.** A collateral ledger was restored from before a last seizure. The repair stopped every replica of the venue, at each start.

**Cause.** A repair leaves held units alone while their price is in doubt or a further hold is in flight. But it set the pool to what was stated, which was then less than the units held in it.

**Fix.** Such holds are settled before the comparison. Versions 5 and 6 do so only where the block had no result. Version 7 does so for every hold whose seizure the ledger has forgotten, since a large pool hid the same fault and the owner was charged for those units.

**Test.** `a_repair_that_leaves_a_pool_under_its_held_units_settles_them_despite_a_short_reserve` and its two neighbours. With the fix taken out, the mixed search first failed at seed 260, which it now always runs.
