# A running Python client ordered in another market after a restore

**Found by:** reading the client, after `operators/markets_renumbered`. The tests reproduce it against a stand-in gateway.

**How it showed:** An order for DOGE was signed for the id that PEPE now had. So were CCXT's orders, and transfers of a later asset.

**Cause:** The client kept its listings, CCXT its markets, and a program its `Market`, for good.

**Fix:** An id carries its name until it is signed. One from after the founding is then compared with what its ledger calls it, and `market`
and `asset` read it again. CCXT goes by the name. A deployment file that the listings contradict is read again.

**Cost:** At most one more read a second, for a client that uses a market or asset from after the founding.

**What failed on the way:** A bare number needed [a fix of its own](kept-number-signed-after-a-restore.md). A command that was signed before the restore can
still run until its deadline.

**Test:** python/tests/test_renumbering.py.
