# The first price after an outage bankrupted a hedger

**Found by.** An independent test of outages.

**How it showed.** BTC and ETH fell by 28% while the venue was down, and their prices returned seconds apart. A trader who was long one and short the other lost a leg, and then all of $99,730.

**Cause.** Each price came into force as it arrived, and the sweep judged it against the others' old prices.

**Fix.** From version 5, [prices that turned old together come back together](../../old-prices.md).

**Cost.** After a silence, a price that has moved stays old until the slowest feed is back, for at most `price_age_max`. The venue stores when each old price turned old.

**Test.** The venue's `false_losses.rs`, and the audit's `losses.rs`.
