# Cash that rested on a collapsed price backed new risk

**Found by.** The independent check of special states that meet, script `money2/doubted-cash-backs-new-risk`.

**How it showed.** A winner bought $700,000 and released its collateral against a pool worth $772.

**Cause.** Cash was cut for stale links, and not for prices in doubt.

**Fix.** Cash counts at its share of the worst deficit.

**Cost.** While a pooled asset has no price, orders that rest on cash alone may be refused or cancelled.

**What failed on the way.** Nothing.

**Test.** `cash_that_rests_on_a_collapsed_price_backs_no_new_risk`.
