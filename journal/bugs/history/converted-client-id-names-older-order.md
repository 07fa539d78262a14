# In a converted history, a reused client id can name the older order

**Found by:** the work on [client-id-older-order](client-id-older-order.md).

**How it showed:** An order traded, and a newer one with its client id ended unfilled and was forgotten by 708256d. After the conversion the id gives the older
order, as `filled`.

**Cause:** Format 2 kept nothing of an unfilled order that it had forgotten.

**Fix:** None is possible. The file is the same as if the id had never been reused, and summaries have no unfilled orders either. Refusing the client ids of all
earlier orders would deny orders that filled. So an order from before the conversion is marked `partial` when it is asked for by client id, as one from before a gap is.

**Test:** `a_client_id_whose_newer_order_format_2_had_forgotten_names_the_older_as_partial` in `history` tests the bound of this known limit.

**Expected failure:** `a_client_id_whose_newer_order_format_2_had_forgotten_does_not_name_the_older`.
