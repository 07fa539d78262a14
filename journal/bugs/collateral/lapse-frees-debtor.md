# A debtor's lapsed claim was dropped just after an outage

**Found by.** The independent check of links, script `links/lapse-frees-debtor`.

**How it showed.** 5,000 SALT went back to an account that owed $4,847.

**Cause.** The seizure waited for prices, and the drop did not.

**Fix.** No lapsed claim is dropped while anything is owed. A sure debt no longer waits for unrelated prices.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_debtors_lapsed_claim_is_not_dropped_before_prices_return`.
