# A gateway could say that a market order which had filled was waiting

**Found by:** the independent attempt to break the fixes to clients, script `gateway-says-that-a-filled-market-order-rests`.

**How it showed:** The answer `filled` 0 with the whole size `open` was believed with no replica's signature, so a program that reads `filled` bought again. In
CCXT, an absurd `notional` became `BadRequest`.

**Cause:** An answer was checked only if what filled and what waits did not add up to the order.

**Fix:** Both clients check any answer that an order which cannot wait did not fill in full. Python takes no number that a ledger could not hold.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `an_order_that_filled_is_not_said_to_be_refused_or_unfilled`, `test_a_market_order_that_is_said_to_rest_is_not_believed` and
`test_an_answer_that_does_not_fit_its_command_settles_nothing`.
