# A write-down after an outage charged a trader who had lost

**Found by.** An independent test of outages.

**How it showed.** FERRO's fall returned 1.2 s before BTC's. A long that had lost $50,450 was written down by $27,127, and the only winner by nothing.

**Cause.** A write-down took balances at marks that were awaited or suspect.

**Fix.** From version 5 it waits while a price is awaited or about to come back, and while a mark is suspect.

**Cost.** A deficit stays with the cut on payouts for up to a minute longer, or until the operators confirm or halt a mark that is over ten times off.

**Test.** The venue's `false_losses.rs`, and the audit's `losses.rs`.
