# The test of a slow quorum was loosened

**Found by.** The independent review of known limits (W40).

**How it showed.** With three followers five times as slow, the test asked the ledger to slow by 3.5 times. It had first asked for about 4.5.

**Cause.** `e89b581` lowered the bound when the leader ran a second ahead of its quorum. The governor was tightened later, and the bound was not.

**Fix.** The first bound is back, and passes with no change to the product.

**Test.** `two_slow_followers_do_not_hold_the_ledger_to_their_speed_and_three_do`.
