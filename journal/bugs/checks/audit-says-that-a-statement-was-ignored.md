# A statement and a freeze in one block wrote off live claims

**Found by** the simulator, seed 51508 at `95aa2911`. It has not been shown on real processes.

**How it showed.** The venue and a collateral ledger were both restored, with a suspension and seven halves of repairs. The audit reported `wrong_repair`: a statement's end arrived, and the venue neither applied nor refused it.

**Cause.** The statement's end and the peer's freeze were in one block. The venue rightly discarded the statement, so that report was a false alarm. But it
hid a loss. The statement's checkpoint had already raised the proven height, and the venue judged its old claims by that height. A restored venue
that had lost two renewals wrote off both claims of 5,000 while their liens were live.

**Fix.** From version 4, a proof that freezes a link which awaits its statement resets the proven height, as a refused statement already did. A
suspension and a restore need no such rule, because they run before the block's proofs. The audit expects no verdict on such a statement, and
requires that it proves no height.

**Test.** `a_statement_that_ends_as_its_link_freezes_writes_off_no_live_claim`, and in the audit
`a_statement_needs_no_verdict_if_its_link_freezes_in_the_same_block` and `a_height_that_only_an_unapplied_statement_proves_is_caught`.
