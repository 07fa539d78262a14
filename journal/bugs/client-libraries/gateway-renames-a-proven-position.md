# A gateway could rename a proven position

**Found by:** an independent test of proven reads.

**How it showed:** `account` showed a position in DOGE as one in PEPE, though the deployment file listed DOGE.

**Cause:** In a conflict the gateway's names won, since a restore can give a number out again.

**Fix:** Three replicas decide. Without them, later listings are shown by number, with a note.

**Cost:** Up to 3 s in such a conflict.

**Test:** `a_gateway_cannot_rename_a_market_that_the_file_lists`.
