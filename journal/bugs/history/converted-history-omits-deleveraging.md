# A converted history left deleveraged fills out of its liquidations

**Found by:** the independent check of clients and tools, in two upgrades under load.

**How it showed:** `/v1/liquidations` had the fills of accounts that were deleveraged after the upgrade, but none from before, and named no gap. The same went
for a delisting's.

**Cause:** Earlier releases did not copy those fills to that list, and the conversion took the list as it was.

**Fix:** The conversion notes each account's entry that the list lacks, and pages take those in by their ids.

**Cost:** A page of a converted history reads up to twice as many rows.

**What failed on the way:** Filing the whole list again would have given old entries new ids, so a program that polls it would have seen them all twice.

**Test:** `a_converted_history_lists_the_deleveraged_fills_that_its_release_left_out` in `history`.
