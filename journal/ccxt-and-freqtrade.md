# CCXT's watch calls, mark candles and Freqtrade

## Watch calls

CCXT's own WebSocket client was not used, since it would need a second copy of resuming and failover. The calls read the Python client's feeds.

- **Orders.** Reading each changed order from the history costs a maker a request for every quote, and the history soon forgets one that never
  traded. Events alone lack the sums of earlier fills. So an order with no fill comes from its events, and any other is read.
- **Candles, tickers and positions** are read again when a feed moves. Adding trades to a stored candle would count some twice, since the feed and
  the history are at different blocks. `watch_tickers` makes two requests for each market, so it suits tens of markets, and not hundreds.

These are from one run, against a debug build on a machine with a load average of 150.

| Case | Time |
| --- | --- |
| One order, until its answer and until `watch_orders` gives it | 6.6 and 9.8 ms |
| 100 orders in a call, the same | 14 and 45 ms |
| The first `watch_orders`, with 4,103 open | 1.5 s |
| `watch_order_book` with 4,005 bids, for the top 10 and for all | 1.6 and 5.2 ms |

## Mark candles

Making them from the stored marks at each request would read every price block of a month to give 720 hourly candles. So each mark is filed as a
trade of no size, in a second table of candles. That shares the code for intervals, paging and restores. Only this option was built.

## Freqtrade

Freqtrade looks for an exchange's class only in its own package, so a command adds ours and then starts it. It ignores a pair whose last candle is old, and a
quiet market has none, so those intervals get the mark's candle. CCXT's `set_leverage` stays unsupported: the venue has no such setting, and a
call that did nothing would mislead.
