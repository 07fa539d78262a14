# CCXT's pages skipped the rest of a millisecond

**Found by:** the independent check of public reports, find 7.

**How it showed:** With 500 fills in each of five milliseconds, pages of 100 found 500 of 2,500.

**Cause:** The only cursor is `since`, and a page could end within a millisecond.

**Fix:** A page from `since` holds all of its last millisecond.

**Cost:** A page can be longer than `limit`.

**What failed on the way:** A shorter page would end loops that stop at the first short one, and a new parameter would not help existing
loops.

**Test:** `test_lists_of_orders_are_paged_and_cut_by_their_timestamps`.
