# `release_all` still waited out an outage if any ledger was dark

**Found by:** an independent tester of this round's fixes, with `release-all-waits-out-an-outage`.

**How it showed:** With a deadline of 3 s, a lien was released 24 s after the call.

**Cause:** So that a dark ledger would not stop renewals on the others, all the time that an incomplete list had taken was left out of the
deadline.

**Fix:** Only one gateway's wait for that ledger is left out, and the time spent asking others with the answer in hand.

**Cost:** While a ledger is dark, such a command may run that much later than its deadline after the call.

**What failed on the way:** Nothing.

**Test:** `test_a_dark_ledger_excuses_only_a_gateways_wait_for_it`.
