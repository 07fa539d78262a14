# A leader that had just been replaced barred no overtaken order

**Found by:** reading the rules.

**How it showed:** In a test of the ledger, an order ran after its revocation by a replica whose seat had been given away a second earlier.

**Cause:** A leader stops only once it has heard of its replacement, and the blocks that it proposed meanwhile were judged by the new list.

**Fix:** A replaced identity may still revoke for 60 s.

**Cost:** A thief of that key keeps, for that minute, its power to stop orders that it has seen.

**Test:** `a_replaced_leader_bars_orders_in_its_last_blocks_and_not_later`.
