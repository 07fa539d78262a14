# Bids that could not fill together set the funding rate

**Found by.** The independent check of special states that meet, script `money2/unfillable-bids-set-funding`.

**How it showed.** $98 of credit set a rate of 4.45%.

**Cause.** Only orders flagged reduce-only shared their owner's position.

**Fix.** Every order that passes only by reducing shares it.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `bids_that_could_only_reduce_one_small_short_set_no_premium`.
