# A history forgot its gap at a retired ledger's end once the venue was restored

**Found by:** the independent check of clients and tools, script `history-forgets-its-gap-after-a-venue-restore`.

**How it showed:** It had named the gap. After the restore it was `current` with no gap, and still lacked a mint.

**Cause:** It was [held to the venue's last proof](history-misses-a-gone-ledgers-end.md) alone, which the restore lowered.

**Fix:** It is also held to the end that it has noted, until it stores a later block.

**Cost:** One small read a second for each ledger that is gone.

**What failed on the way:** Nothing.

**Test:** `a_history_has_a_gap_at_a_retired_ledgers_end_only_if_the_venue_has_proof_of_more`.
