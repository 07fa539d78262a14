# An amendment left a stop-limit unable to fill

**How it showed:** A sell with a trigger of 97 and a price of 96 had its trigger moved to 90. It would fire there and rest at 96, while the position fell.

**Cause:** The price and the trigger were each checked alone.

**Fix:** An amendment is refused if it takes the price beyond the trigger, or further beyond than it was placed. Moving the price along with the
trigger was the other choice, but that sells at a price which the trader never named.

**Test:** `an_amendment_that_would_leave_a_stop_limit_unable_to_fill_is_refused` in `venue`.
