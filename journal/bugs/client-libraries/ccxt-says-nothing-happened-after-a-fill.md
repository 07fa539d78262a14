# CCXT said that nothing happened after a fill

**Found by** an independent test of the clients.

**How it showed.** In a market listed after the founding, a bot that wanted 5 got `ExchangeNotAvailable` three times, and held 15.

**Cause.** `create_order`, `create_orders` and `edit_order` looked up the market's symbol after the command had run, and the read's error passed for the order's.

**Fix.** They use the caller's symbol, and read nothing after the command.

**Cost.** `edit_order` no longer reads the order again, so its result has no cost or fee. The first fix worked out `filled` from the order as it was before. An independent test showed that wrong for an order that the venue cuts or that fills meanwhile, so it is now left out there (`test_an_edit_counts_fills_only_where_its_answer_shows_them`).

**Tests.** `test_ccxt_reads_nothing_after_an_order_has_run`.
