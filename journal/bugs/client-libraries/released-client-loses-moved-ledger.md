# A client of ebb9798 loses a ledger that has moved

**Found by:** the independent check of guards, script `guards/released-client-loses-moved-ledger`.

**How it showed:** After all five of a ledger's replicas were replaced and its keys rotated, that program's `transfer` was `unreachable`. It
also refused a refreshed deployment file that had `later`.

**Cause:** It follows a moved ledger by handovers of version 1, which are no longer signed, and it refuses any field that it does not know.

**Fix:** None in the servers. Such a trader must upgrade its program. The same script passes both cases with the command line of 708256d.
Until it does, a refreshed file with its `[[later.*]]` tables deleted lets that program reach the moved ledger.

**Cost:** An upgrade step for those traders.

**What failed on the way:** A server could help only by signing every handover in version 1 too, which those already made were not.

**Test:** None for ebb9798, whose program cannot change. `test_the_released_client_locks_trades_releases_and_follows_feeds` runs the Python
client of 708256d.
