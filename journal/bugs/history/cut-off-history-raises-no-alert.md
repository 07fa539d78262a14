# A history that was cut off was called current

**Found by:** the independent check of leads, script `leads/cut-off-history-raises-no-alert`.

**How it showed:** After 60 s and 864 blocks it said `current` and 0 ms behind. `doctor` was content, and no alert fired.

**Cause:** It was judged against the gateway's last word from the ledger, however old, so both numbers stood still together.

**Fix:** While a ledger cannot be heard, the history is as far behind as its last block is old, and is stuck after 20 s, with that reason. A retired
ledger is left out.

**Cost:** A gateway cannot tell being cut off from its ledger being down, so the alert fires then too.

**What failed on the way:** Nothing.

**Test:** `a_history_that_cannot_hear_its_ledger_is_stuck_and_says_why` in `tidewater`.
