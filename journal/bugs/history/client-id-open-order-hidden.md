# An older order hid an open one with the same client id

**Found by:** the independent check of the history, script `history/client-id-open-order-hidden`.

**How it showed:** After a catch-up from summaries, the client id of an open order gave an older, filled one.

**Cause:** The route asked the venue only if the history had no report, or an unknown one.

**Fix:** A report by client id that is older than any missed blocks is marked `partial`, and the venue is asked for a newer open order.

**Cost:** One more read of the venue for those.

**What failed on the way:** Nothing.

**Test:** `an_open_order_that_the_history_missed_takes_its_client_id_from_an_older_one` in `tidewater`.
