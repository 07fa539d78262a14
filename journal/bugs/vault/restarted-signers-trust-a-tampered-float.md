# Restarted signers trust a tampered float again

**Found by** an independent test of the fix for [diverted withdrawals](thieves-divert-withdrawals-in-silence.md), which had caused it.

**How it showed.** `vault new-float` changes what signers follow, so they dropped their saved logs at its restart. Their nodes throttled searches. They then reported the tampered float's tokens as held, a shortage of 500 ended with no cover, and that float paid a withdrawal.

**Cause.** A float counted as sound if no tampering was among the logs that had been found so far.

**Fix.** A signer reports and signs nothing until every final block has been searched or checked.

**Cost.** A signer with no saved logs is silent until then. On a node that refuses all searches, it checks 256 blocks a round.

**Test.** `signers_that_start_again_count_no_float_until_they_have_searched_its_past`.
