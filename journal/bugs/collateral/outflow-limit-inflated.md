# Money that passed through a pool lifted its outflow limit

**Found by.** The independent check of the money rules, script `money/outflow-limit-inflated`.

**How it showed.** A whole pool left in 95 s.

**Cause.** The bucket's size was set from the pool at one instant, and payouts never lowered it.

**Fix.** Each payout lowers the size to a quarter of what is left.

**Cost.** Honest winners empty a pool more slowly: 95% of $1 million takes 609 minutes, where it took 168.

**What failed on the way.** Nothing.

**Test.** `money_that_only_passes_through_a_pool_does_not_lift_its_limit`.
