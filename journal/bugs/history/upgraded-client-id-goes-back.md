# In a converted history, a client id went back to an older order

**Found by:** the independent check of the fixes to clients and the history, script `upgraded-client-id-goes-back`.

**How it showed:** An id that had been reused before the upgrade named the older, filled order once the newer was forgotten.

**Cause:** A reuse is noted when the newer order ends, and the conversion noted none for orders that had ended before it.

**Fix:** The conversion notes each reuse by an order that the file still keeps.

**Cost:** None.

**What failed on the way:** An order that the old release had already forgotten left no trace, so its reuse cannot be found.

**Test:** `a_client_id_that_was_reused_under_format_2_does_not_go_back` in `history`.

**Still open:** `a_client_id_whose_newer_order_format_2_had_forgotten_does_not_go_back` in `history` is expected to fail.
