# Freqtrade never counted an exit that filled in part

Found by CI on a busy machine.

**How it showed.** The venue liquidated a fifth of a position just before the bot's exit took the rest. The trade stayed open at its full size, and each round logged "Refusing to adjust as the difference is too large".

**Cause.** An order that ends at once with a part unfilled has the status `canceled`, and Freqtrade counts a new exit only if it is `closed` or `expired`. It closes a trade only when one order's fill matches the trade's size, and with the exit left out, the forced close did not. An exit into a thin book was left out too, for as long as a stop was open.

**Fix.** Freqtrade is told that such an exit `expired`. CCXT's own statuses are unchanged. A forced close that the bot finds after a later exit leaves that exit's reason on the trade.

**Cost.** None in speed. Such a trade's `close_rate` is the price of the forced close, which was counted last. Its profit uses each order's own price.

**Test.** `test_an_exit_that_a_liquidation_overtakes_closes_the_trade` and `test_an_exit_into_a_thin_book_shrinks_the_trade`, with the real bot.

`test_a_partial_liquidation_shrinks_the_trade` met the bug through a race of its own. Its maker bid below the liquidation price, where Freqtrade sells without asking the strategy, so the bot raced the venue. The bid is now above that price, and rests before the fall.
