# A lock before its asset's first price is returned

**Found by.** The independent check of known faults, script `known/w25-lock-before-first-price`.

**How it showed.** An acknowledged lock came back with `supply_cap`, and gave no credit. Nothing is lost.

**Cause.** The default supply cap is set at the first price, and is zero until then.

**Fix.** Not fixed. Operators can set a cap before the first price.

**Cost.** None.

**What failed on the way.** Admitting such locks was considered and dropped. The default cap is at least four times what is held, so
whoever locked first could choose it. A sound fix must keep the locks aside, with their later top-ups, until there is a price.

**Test.** `a_lock_just_before_its_assets_first_price_gives_credit_once_there_is_one`, which is expected to fail.
