# An absurd price seized a whole top-up

**Found by.** The independent check of the core, script `absurd-price-seizes-a-top-up`.

**How it showed.** The reporters shared a wrong unit, and a top-up made meanwhile lapsed. A debt of $1,203 cost its owner $51,179.

**Cause.** Units [locked after a fall](lock-after-a-fall-counts-at-old-price.md) were seized at the reported price, however far off.

**Fix.** Every seizure is at the last accepted price again. The fund is safe because [no debt rests on those
units](bankruptcy-values-a-fallen-lock-at-its-old-price.md).

**Cost.** As for that fix.

**What failed on the way.** Repaying the difference once the doubt ends was dropped on paper. It needs a new kind of cash event and a round
of accounts, and the units would still be gone.

**Test.** `it_is_never_seized_at_the_reported_price`, `it_backs_no_new_risk_and_no_release_until_the_doubt_ends`.

**Still open.** A wrong report of a fall also keeps such a top-up from saving its owner from a bankruptcy (script `top-up-in-doubt-is-bankrupt`). The venue
sees the same as in a real collapse, where counting it leaves the fund a debt. `a_wrong_report_of_a_fall_does_not_bankrupt_a_trader_who_has_topped_up` is expected to fail.
