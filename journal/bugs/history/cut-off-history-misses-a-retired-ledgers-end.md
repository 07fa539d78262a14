# A history that was cut off from a retired ledger still passed as whole

**Found by.** The independent check of the fixes to clients and tools, script `history-still-misses-a-retired-ledgers-end`.

**How it showed.** A gateway lost its way to a retired ledger that ran on, or was paused for that ledger's last second. It had 3 of 4 entries, said `current`, and named no gap.

**Cause.** A gap in [the first fix](history-misses-a-gone-ledgers-end.md). It read the ledger's last proof only once, when the ledger fell silent, and forgave about 4 s.

**Fix.** A history is held to the last height that the ledger has proven to the venue, and names a gap if it is over one short. What the ledger never proved is [still open](history-misses-a-gone-ledgers-end.md).

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_history_has_a_gap_at_a_retired_ledgers_end_only_if_the_venue_has_proof_of_more`, with an old copy of the history. Only the script cuts off or pauses the gateway.
