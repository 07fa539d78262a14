# CCXT's expiry comes early on a venue whose clock is ahead

**Found by:** an independent test of the clients.

**How it showed:** With the venue 120 s ahead, an order whose `goodTillDate` was 130 s away was cancelled within 15 s.

**Cause, by reading:** The venue's offset is probably not added.

**Fix:** None yet, and it has no test.
