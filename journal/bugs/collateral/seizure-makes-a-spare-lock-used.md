# A seizure made a spare lock count as used

**Found by.** The independent check of the core, script `unused-lock-closes-after-a-seizure`. A later one found it again after a stop
of every ledger (`unused-lock-closes-positions-again`).

**How it showed.** Settlement seized from the lien behind a position. A spare lien of the same asset then lapsed, and closed 133 of 500 SOL
for $259 in fees.

**Cause.** Every seizure took the unused units first.

**Fix.** A seizure from a claim that has not lapsed, or whose lapse a grace excuses, takes the used ones first, which leaves the account as it would be without the spare
lock.

**Cost.** None.

**What failed on the way.** The search had excused any close after a seizure. It no longer does. The first fix left out excused claims.

**Test.** `a_seizure_from_a_used_lien_does_not_make_a_spare_lock_used`, `a_seizure_from_a_lien_that_only_seems_lapsed_does_not_make_a_spare_lock_used`.
