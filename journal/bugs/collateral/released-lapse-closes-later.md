# A lapsed claim that had been released closed positions later

**Found by.** The independent check under stress, as an untraced lead from `stress/tools/extremes.py`.

**How it showed.** The audit reported that a close freed $174,913 of margin for $1.75 of lapsed credit. Four of eight new runs on the
released program raised such an alarm. In one, a close freed $79,329.79 six blocks after a lapsed claim with $79,329.86 of credit was released.

**Cause.** A price in doubt kept the lapsed claim, and kept its margin to free from being cleared. Its owner then released it, which carried
that credit on. The next gap closed positions for it. The audit rightly counted no released claim, and so named only the dust that was left.

**Fix.** The margin to free is cleared whenever the worse values are covered, as they are at any release.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_lapsed_claim_that_its_owner_released_closes_nothing_later`.
