# A lock before its asset's first price was returned

**Found by.** The independent check of known faults, script `known/w25-lock-before-first-price`.

**How it showed.** An acknowledged lock came back with `supply_cap`, and gave no credit. Nothing was lost.

**Cause.** The default supply cap is set at the first price, and there was no room until then.

**Fix.** Such a lock becomes a claim, which gives no credit while there is no price. The block that sets the cap admits these claims as if
they had just arrived, and releases what does not fit. They do not count toward the default cap.

**Cost.** That block judges up to 4,096 liens at once. Locks on further liens are still returned.

**What failed on the way.** Simply admitting them would have let whoever locked first choose the cap, which is at least four times what is
held.

**Test.** `a_lock_just_before_its_assets_first_price_gives_credit_once_there_is_one` and
`locks_before_the_first_price_neither_raise_the_cap_nor_pass_it`.
