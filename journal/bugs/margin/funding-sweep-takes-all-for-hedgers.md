# In a sweep for funding, a hedger paid before a winner

**Found by.** The independent check of the core's version 3, by reading. A test of the rules confirmed it.

**How it showed.** Funding bankrupted a long. A holder whose two legs' funding cancelled lost one leg, while an unhedged short kept its
position.

**Cause.** A holder's gain in the move left out funding, so nobody seemed to have any gain to give up.

**Fix.** The sweep keeps each market's funding, and counts it in that gain.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `in_a_sweep_for_funding_a_winner_pays_before_a_hedger`.
