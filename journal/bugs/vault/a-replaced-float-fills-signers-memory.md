# Thieves fill every signer's memory through a replaced float

**Found by** an independent test of the fix for [diverted withdrawals](thieves-divert-withdrawals-in-silence.md), which had caused it.

**How it showed.** Thirty large transactions of a float that had been replaced took a signer's saved logs from 6 kB to 108 MB, and its memory from 48 MB to 580.

**Cause.** The follower kept each transaction that was not routine whole, and for good. Only its float and its block are used.

**Fix.** It keeps one log with no data for each such float and block.

**Test.** `what_thieves_log_in_a_float_does_not_fill_a_signers_saved_logs`.
