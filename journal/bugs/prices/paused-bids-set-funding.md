# Orders that nobody could take set the funding rate

**Found by.** Two independent checks of the core, one on 708256d and one on version 3.

**How it showed.** An offer that rested only during a restored venue's hold set the rate to -2.95%.

**Cause.** Premiums were sampled whatever the pause.

**Fix.** No sample is taken in a pause.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `an_offer_that_nobody_could_take_sets_no_funding`.
