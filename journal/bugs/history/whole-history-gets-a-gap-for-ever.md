# A history that had all of a retired ledger named a gap for ever

**Found by.** The independent check of the fixes to clients and tools, script `whole-history-gets-a-gap-for-ever`. No release had it.

**How it showed.** A site upgraded after it had retired a ledger, or stopped its gateway within 5 s of that ledger. Python then raised `HistoryIncomplete` for every account and every later period, and the critical alert never ended.

**Cause.** A regression of [the first fix](history-misses-a-gone-ledgers-end.md) for a missed end. Only a history that had seen the ledger fall silent counted as whole, and the gap had no end in time.

**Fix.** A history is held to the last height that the ledger has proven to the venue. A gap ends at the time when it first found that the proofs had stopped.

**Cost.** A converted history has no height until it stores a block, so it goes by the last round trip of the link, to within 5 s.

**What failed on the way.** Nothing.

**Test.** `a_history_has_a_gap_at_a_retired_ledgers_end_only_if_the_venue_has_proof_of_more`, which restarts the gateway. The script also covers the upgrade.
