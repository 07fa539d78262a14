# A history that had missed a retired ledger's last blocks passed as whole

**Found by:** the independent check of clients and tools, script `history-that-missed-a-gone-ledger-passes-as-whole`.

**How it showed:** A gateway that was away when a retired ledger was switched off, or was set up later, lacked its transfers and receipts. It said `current`,
and named no gap.

**Cause:** Any history counted as having reached a retired ledger that is silent.

**Fix:** A history stores that it had caught up when a ledger fell silent. Without that note, or if the venue has proof of a later height, it names a gap after
its last block. It is not `current` before it has heard a ledger or learned that it is gone.

**Cost:** A history that was away, or was converted after the ledger had gone, names the gap even if nothing happened in it. A gateway that lost its way to a
retired ledger, and never found it again, takes that for its end.

**What failed on the way:** The venue's last proof alone would not do, since owners can still transfer on a retired ledger.

**Test:** `only_a_history_that_saw_a_retired_ledger_fall_silent_has_no_gap_at_its_end`.
