# After an outage, a suspect leg lets a hedge be judged on half of a move

**Found by.** An independent test of version 5's money rules. 0.3.0 does the same.

**How it showed.** A trader with 100,000 SALT was long $300,000 of BTC and short $300,000 of ETH. While the venue was down, BTC slid by 45% and ETH by 52%, which was a gain all the way.
On its return the BTC leg was closed as bankrupt, and the BTC short got $99,775 of $135,000. With the same slide and no outage, both legs stayed.

**Cause.** `OldPrices::must_wait` stops waiting for a price once it is heard. ETH's had moved by over a factor of two, so it was suspect and kept its old value, while BTC's came into force.

**Fix.** The other prices wait until it is accepted, for at most 80 s. They do not wait for a jump from before the outage, for one that nobody holds, or for a fall in collateral, which saves nobody.

**Cost.** Such an outage lasts about a minute longer in every market that has moved.

**Test.** `a_price_that_returns_suspect_closes_no_leg_of_a_hedge` and the two after it in the venue's `overlapping_doubts.rs`.

**Limit.** A leg that is still suspect after the wait, or is halted while suspect, keeps its old value. `a_price_that_stays_suspect_closes_no_leg_of_a_hedge` is expected to fail.
Waiting without end was tried. It passes that test, but one feed in the wrong unit then stops every other market, and `a_wrong_unit_holds_the_others_up_once_and_for_80_seconds_at_most` fails.
