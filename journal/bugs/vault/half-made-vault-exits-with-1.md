# A half-made vault exited with 1

**Found by** an independent test of the vault. One 429 after four of the five transactions ended `vault create`, and its gas was lost.

**Cause.** No call was repeated, and the error did not say that transactions had run.

**Fix.** Calls to a busy node are repeated. `vault create` and `vault new-float` exit with 4 after any transaction has run.

**Test.** `a_float_that_is_left_half_made_exits_with_4`, and `limits_on_searches_rates_and_old_transactions_stop_nothing` for the repeats.
