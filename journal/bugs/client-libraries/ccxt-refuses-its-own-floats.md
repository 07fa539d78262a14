# CCXT refused its own leverage, and a countdown that was a float

Found by an independent test of the clients.

**How it showed.** `set_leverage` raised `BadRequest` for 10 / 3 and for a market's `maxLeverage`. So did `cancel_all_orders_after(60000.0)`.

**Cause.** Both passed the float's text to an exact parser. `fetch_leverage` could also round up past the market's most.

**Fix.** Leverage is rounded down, and a countdown up to a millisecond.

**Cost.** None.

**Test.** `test_a_leverage_that_was_reported_can_be_set` and `test_a_countdown_may_be_a_float_and_is_never_rounded_to_none`.
