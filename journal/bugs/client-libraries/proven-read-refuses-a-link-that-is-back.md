# A proven read refused a link that had just come back

Found by an independent test of proven reads.

**How it showed.** `collateral` and the keeper said that a healthy ledger did not answer.

**Cause.** Only a witness's newest state was read, which could be from before the link came back.

**Fix.** Its next state is awaited once.

**Cost.** None.

**Test.** `a_read_waits_for_the_next_state_of_a_witness_whose_link_has_just_come_back`.
