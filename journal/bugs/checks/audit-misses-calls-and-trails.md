# The audit missed absent margin calls and stops that never trailed

**Found by.** A review of the audit.

**How it showed.** A record with those events removed was clean.

**Cause.** The audit checked only the events that came.

**Fix.** Each quiet block looks at one account and one trailing stop, and follows one that is due for at least two seconds.

**Cost.** It is a sample, and sees nothing on a venue that is never quiet. It leaves out stops that are in a group, were amended or predate it, and calls in its first minute. Deposits and small holders are still unchecked.

**Test.** `a_margin_call_that_never_comes_is_caught` and `one_whose_trailing_stop_never_moves`.
