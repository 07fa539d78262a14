# A socket with feeds of two ledgers got useless marks

**Found by:** an independent tester of this round's fixes, with `mark-across-ledgers-loses-fills`.

**How it showed:** After half a second away, the venue's feed gave a snapshot and no fill.

**Cause:** A mark was the least block of all feeds on the socket, though each ledger numbers its own.

**Fix:** Each ledger gets its own mark, which names it.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `each_ledger_on_a_socket_has_its_own_mark`.
