# The oracle replayed two markets as one if their names began with punctuation

**Found by:** the independent attempt to break the fixes to the edges.

**How it showed:** Rows for `.BXBT` and `.BETH` under an unknown heading were all reported as BTC.

**Cause:** Such a cell was not taken for a name.

**Fix:** Leading punctuation is passed over.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_file_that_mixes_two_markets_of_much_the_same_price_is_refused`.
