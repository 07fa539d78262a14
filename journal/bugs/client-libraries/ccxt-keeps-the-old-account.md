# CCXT orders went to the previous account

**Found by:** the independent check of the clients, script `clients/ccxt-keeps-the-old-account`.

**How it showed:** After `walletAddress` or `privateKey` was set, the next order went to the old account. A proxy setting was ignored too.

**Cause:** The client was made at first use, and kept.

**Fix:** Each call compares the settings with the client's, and makes a new client if they differ. The old one finishes its calls. Proxy
settings are refused.

**Cost:** A change of settings opens new connections.

**What failed on the way:** Closing the old client at once would have ended other threads' calls.

**Test:** `test_each_call_uses_the_settings_that_the_exchange_then_has`.
