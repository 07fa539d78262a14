# Markets that reopen together judge a hedge on half a move

**Found by** an independent test of 0.5.0, script `money/reopening-judges-a-hedge-on-half-a-move`.

**How it showed.** Two halted markets moved together. One reopened at its new price while the other was held as suspect, and a leg of a hedge was closed.

**Cause.** Prices wait for one that returns suspect only if it was not suspect before. A halt holds back any median that differs, so the move that it hid looked like an earlier jump.

**Fix.** From version 7 a market that reopens suspect counts as returning with the others.

**Test.** `markets_that_reopen_together_close_no_leg_of_a_hedge`.
