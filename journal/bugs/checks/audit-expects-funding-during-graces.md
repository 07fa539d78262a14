# The audit expected funding during a chain of graces

**Found by** the money search with power cuts, seed 11.

**How it showed.** A false `wrong_funding`: a market had paid nothing for two settlement intervals.

**Cause.** Settlement waits for the last grace to end, and the audit did not know. Outages in a row can keep some link in a grace for longer than a short interval.

**Fix.** The audit excuses a payment that falls overdue during a grace.

**Test.** `clocks_that_go_back_hide_no_expiry_and_end_no_long_lien`.
