# After a change of keys, a receipt could not be had while its ledger was down

**Found by:** the independent check of the history, script `history/receipt-needs-its-ledger`.

**How it showed:** `proof export` failed with `unavailable`, which for a retired ledger was for good.

**Cause:** The route asked the signing ledger for its handovers each time.

**Fix:** The history stores handovers, and summaries keep them. It also fetches each ledger's once a minute, for blocks that it never had.

**Cost:** One small query a minute for each link.

**What failed on the way:** Nothing.

**Test:** `a_receipt_signed_by_new_keys_is_had_without_its_ledger_and_checked_from_the_founding_ones` in `tidewater`.
