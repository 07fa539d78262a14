# A healthy lien was dropped for one that only a grace excused

**Found by.** The independent check of special states that meet, script `money2/grace-returns-healthy-lien`.

**How it showed.** All the SALT went home with the position open, and $8,720 was left unpaid.

**Cause.** The drop never asked whether the account needed the excuse.

**Fix.** With anything excused or in doubt, a drop needs no gap at the worse values, where nothing is excused.

**Cost.** Such lapsed claims stay until the doubt or the grace ends, or until they expire.

**What failed on the way.** Nothing.

**Test.** `a_healthy_lien_is_not_handed_back_for_one_that_only_a_grace_excuses`.
