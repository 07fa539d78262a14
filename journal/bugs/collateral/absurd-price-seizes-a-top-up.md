# An absurd price seized a whole top-up

**Found by.** The independent check of the core, script `absurd-price-seizes-a-top-up`.

**How it showed.** The reporters shared a wrong unit, and a top-up made meanwhile lapsed. A debt of $1,203 cost its owner $51,179.

**Cause.** Units [locked after a fall](lock-after-a-fall-counts-at-old-price.md) were seized at the reported price, however far off.

**Fix.** Every seizure is at the last accepted price again. The fund is safe because [those units carry only
what they could pay at the reported price](wrong-report-bankrupts-a-top-up.md), and a last seizure [holds what that price would need](unconfirmed-fall-is-bought-at-the-old-price.md).

**Cost.** As for that bug.

**What failed on the way.** Repaying the difference once the doubt ends was dropped on paper. It needs a new kind of cash event and a round
of accounts, and the units would still be gone.

**Test.** `it_is_never_bought_at_a_wrong_report`, `it_backs_no_new_risk_and_no_release_until_the_doubt_ends`.
