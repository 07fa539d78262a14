# A halt hid a higher price from a short's worse value

**Found by.** The independent check of special states that meet, script `money2/halt-hides-higher-price`.

**How it showed.** A short released 37,548 SALT that it had lost.

**Cause.** Reports for a halted market were not read.

**Fix.** Their median sets the worse value, and is never accepted. A reopened market is `old` until that median is
judged, so it no longer trades for a moment at the old mark.

**Cost.** A reopened market opens one block later.

**What failed on the way.** Nothing.

**Test.** `a_halted_short_is_judged_at_what_the_reporters_say`,
`a_reopened_market_does_not_trade_at_a_mark_that_the_reporters_have_left`.
