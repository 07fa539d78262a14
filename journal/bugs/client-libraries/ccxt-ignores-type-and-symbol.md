# CCXT ignored an edit's type and a cancel's symbol

**Found by:** the independent check of public reports, script `reports/ccxt-edit-ignores-type`.

**How it showed:** An edit to `market` left the limit order resting. `cancel_order` with BTC's symbol cancelled a SOL order, and called it
BTC's.

**Cause:** Neither argument was read.

**Fix:** Another type is refused, and so is another symbol, in `cancel_order`, `fetch_order` and `fetch_order_trades`. So are `reduceOnly:
False` with `stopLossPrice`, a flag given as text, and a market for a feed that has none.

**Cost:** Cancelling with a symbol reads the account first, unless this exchange placed the order.

**What failed on the way:** Nothing.

**Test:** `test_an_order_of_another_symbol_is_neither_cancelled_nor_fetched` and
`test_an_edit_that_ran_returns_though_the_order_cannot_be_read_again`.
