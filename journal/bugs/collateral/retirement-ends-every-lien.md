# A retirement during a doubt frees a debtor

**Found by** an independent test of 0.5.0, script `money/retirement-during-a-doubt-frees-a-debtor`.

**How it showed.** A ledger was retired while a debtor's mark was in doubt. Its lien went home with days left, and the loss fell on the fund.

**Cause.** A retirement put the ledger's upper bound past every height, to lapse its claims. That also made each lien ending, so it had its last seizure at once and was returned.

**Fix.** From version 7 the venue keeps the true bound beside it. The claims lapse at once, and each is ending only near its own end.
An independent test found two slips in that: the drop of a part still took every such lien to be at its expiry, and the audit took its own least bound for the venue's.

**Cost.** A retirement is not finished until such doubts end, or those liens do.

**Test.** `a_retirement_during_a_doubt_sells_nothing_and_frees_no_debtor`, `a_retired_ledgers_lien_still_makes_its_last_seizure_before_its_own_end`.
