# The list of liquidations left out some forced fills

**Found by:** the independent check of leads, script `leads/liquidations-omit-forced-fills`.

**How it showed:** The deleveraged holder's fill and both sides of a delisting were missing.

**Cause:** Every maker was left out, and every delisting.

**Fix:** Only a maker on the book is left out.

**Cost:** Entries that a released history stored are not added to the list.

**What failed on the way:** Nothing.

**Test:** `liquidations_list_both_sides_of_a_trade_off_the_book` in `history`.
