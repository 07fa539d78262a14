# A replica stays behind after the faults have ended

**Found by:** the simulator, in 1 of about 4,400 seeds.

**How it showed:** At c26deefc, in seed 933382, a collateral ledger's replica was at block 58 of 269 after 30 s with no fault. The seed repeats.

**Cause:** Not traced.

**Fix:** None was tried.

**Test:** None.
