# A client id went back to an older order

**Found by:** the independent check of the history, script `history/client-id-older-order`.

**How it showed:** Once the newer, cancelled order had been forgotten, its client id gave the older one, `filled`.

**Cause:** Unfilled orders leave nothing behind, and the index of traded ones still had the name.

**Fix:** When an order ends unfilled with a client id that a traded one may have had, a note is filed under that name. A set in memory says which
client ids those are.

**Cost:** The set takes up to 75 MB. At about 3.5 million traded orders it is given up, and each unfilled order with a client id then takes 24 bytes of disk.

**What failed on the way:** A search of the index for each cancelled order would slow with the history's age, until it fell behind.

**Test:** `a_client_id_does_not_go_back_to_an_older_order_when_the_newer_is_forgotten` in `history`.
