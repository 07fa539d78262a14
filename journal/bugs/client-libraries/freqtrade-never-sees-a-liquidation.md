# Freqtrade never saw a liquidation

Found by an independent test of situations reported at other venues.

**How it showed.** The position was gone, and the bot went on placing stops and exits for it.

**Cause.** Freqtrade learns only from orders, and a forced fill has none.

**Fix.** Each round compares the trades with the positions, and adds the forced fills to a trade as closed orders. Listing them in `fetch_orders` would not do, since Freqtrade looks there only while it has no stop open.

**Cost.** A read of the positions in each round with an open trade. The package now extends Freqtrade's bot as well as its exchange.

**Test.** `test_a_liquidation_closes_the_trade` and `test_a_partial_liquidation_shrinks_the_trade`, with the real bot.
