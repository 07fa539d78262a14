# A parked take-profit outlived its entry

**Found by:** an independent test of the core.

**How it showed:** Its entry was cancelled, and it later sold an unrelated position at once, for a loss of $3,098.

**Cause:** Only a position unparked an order.

**Fix:** The end of an account's last entry in the market does too, however it ends.

**Cost:** An account with reduce-only orders has its parked ones looked up when another order goes.

**Test:** `a_parked_exit_waits_no_longer_than_its_last_entry`.
