# A keeper topped up a sound account after a power cut

Found by independent tests of repairs and of the keeper's edge cases.

**How it showed.** The venue lost power, and one link answered later than another. An account at 32 times maintenance margin had $2,821 locked from its keeper's budget, with a false `margin_short` warning.

**Cause.** Two changes met. The keeper adds back the credit that the venue withholds until a link answers, from the claims that it has read. But it had come to read only ledgers with fresh links, and `whereabouts_on` dropped the claims on all others. The unit test supplied the claims by hand.

**Fix.** `whereabouts_on` lists the venue's claims on every ledger. They come from the same answer as the margin. With a second read, a link that answered in between would have its credit counted twice or not at all.

**Cost.** None. The keeper of 0.3.0 does not know of withheld credit, and still tops up.

**Test.** `a_keeper_counts_credit_that_is_withheld_until_a_link_answers_after_a_power_cut`.
