# A write-down took the repricing of a last seizure for a gain

**Found by.** An independent test of version 5's money rules.

**How it showed.** A bystander with no gain gave $2,334.

**Cause.** Proceeds followed a repricing only downward.

**Fix.** They follow it upward too.

**Cost.** A repair's upward restatement also counts as proceeds.

**Test.** `what_they_fetch_more_at_a_higher_price_is_no_gain_to_write_down`.
