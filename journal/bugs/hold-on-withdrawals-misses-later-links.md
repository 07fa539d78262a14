# The hold on withdrawals misses a forgotten ledger and a late activation

**Found by.** An independent test of repairs.

**How it showed.** Cash was paid twice when its first payout was on a ledger added after the backup, and when version 5
was activated after a link was suspended or between two links' repairs.

**Cause.** `unrepaired` is filled only as the hold begins, from the links that the backup knows. A statement under
version 4 records no shortfall.

**Fix.** None yet.

**Test.** None yet.
