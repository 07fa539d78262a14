# A spare lien's lapse closed positions long afterwards

**Found by.** The independent check of the money rules, script `money/old-lapse-closes-later`.

**How it showed.** With $40 halted, a lien that had gone home closed 76.7 SOL at a later dip.

**Cause.** Any price in doubt kept the whole margin to free.

**Fix.** With no gap at the better values, the margin to free falls to the gap at the worse.

**Cost.** None.

**What failed on the way.** Clearing it only when the worse values are covered would still have let $40 keep thousands
pending.

**Test.** `a_spare_lien_that_lapsed_beside_dust_in_doubt_closes_no_more_than_that_dust_later`.
