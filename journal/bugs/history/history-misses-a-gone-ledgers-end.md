# A history that had missed a retired ledger's last blocks passed as whole

**Found by:** the independent check of clients and tools, script `history-that-missed-a-gone-ledger-passes-as-whole`.

**How it showed:** A gateway that was away when a retired ledger was switched off, or was set up later, lacked its transfers and receipts. It said `current`,
and named no gap.

**Cause:** Any history counted as having reached a retired ledger that is silent.

**Fix:** A history is held to the last height that the ledger has proven to the venue. One that is over one short of it names a gap, up to the time when it first found
that the proofs had stopped. It is not `current` before it has heard a ledger or learned that it is gone.

**Cost:** A converted history has no height until it stores a block, so it goes by the link's last round trip, to within 5 s.

**What failed on the way:** The first fix trusted only a history that had seen the ledger fall silent. The independent attempt to break it showed that this gave
whole histories an endless gap after an upgrade or a restart, and passed one that had been cut off or paused.

**Test:** `a_history_has_a_gap_at_a_retired_ledgers_end_only_if_the_venue_has_proof_of_more` and
`test_a_history_that_lacks_a_gone_ledgers_end_is_the_last_resort`.

**What it cannot know:** With no relay on its link, a retired ledger proves nothing more. A history that is away or cut off from then on sees the same as one whose ledger was
switched off at that moment, so it must name a gap for both or for neither. The first fix did so for both, and was worse. The runbook keeps a relay running.
So neither is called `current`: the state is `ended`, with the time up to which it is complete, and a statement past that time says so.
`a_history_that_missed_what_a_retired_ledger_never_proved_says_how_far_it_is_complete` tests that.
