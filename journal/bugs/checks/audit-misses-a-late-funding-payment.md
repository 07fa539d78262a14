# The audit said that a market had paid no funding, in the block in which it paid

**Found by.** Simulator seed 46874 at cfc7073b.

**How it showed.** The audit reported `wrong_funding`: a market had paid nothing for 4 s. The venue was right.

**Cause.** Operators shortened the settlement interval, and the next settlement found that market's price in doubt. It kept its time from the longer interval, and paid once its price
was back. The audit judged that time by the new interval before it had read the block's payment.

**Fix.** A market is not overdue in a block in which it pays.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_market_that_misses_a_settlement_pays_for_a_longer_interval_when_its_price_is_back`.
