# A filter by an unknown market's number gave an empty list

**Found by:** the independent check of known faults, script `known/j40-filter-by-unknown-market`.

**How it showed:** Six routes answered 200 for market 9.

**Cause:** Only names were looked up.

**Fix:** The history's routes look numbers up too.

**Cost:** One read of the venue for a market that was listed after the founding.

**What failed on the way:** Nothing.

**Test:** `a_list_refuses_a_market_that_does_not_exist_and_finds_a_later_one_without_the_venue` in `tidewater`.
