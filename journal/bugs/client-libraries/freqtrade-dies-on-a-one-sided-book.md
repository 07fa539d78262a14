# The Freqtrade bot exited when one side of the book was empty

Found by an independent test of the clients.

**How it showed.** A limit exit rested, the maker pulled its bids, and at the next candle the bot exited with 2, its position still open.

**Cause.** Freqtrade raises `PricingError` for an empty side. It does not catch that when it reprices an order, moves a custom stop after a fill, or reports a fill or a cancel once its cached rate has expired.

**Fix.** The order or the stop stays as it is, and reports use the mark. Trading on the mark too would send orders that cannot fill.

**Cost.** A custom stop misses its `after_fill` call if the book has no price then. The bot overrides one more private method of Freqtrade.

**Test.** `test_the_bot_outlives_an_empty_book`.
