# Freqtrade's profit left out funding

Found by an independent test of situations reported at other venues.

**How it showed.** A trade was recorded at -137.75, and the account had lost 138.33.

**Cause.** Freqtrade asks for funding before it sends an exit, and funding is listed only once a fill moves it to cash. It never asks when a stop fires.

**Fix.** An open trade counts unpaid funding too. When an order ends, the trade's funding and exit fees are read from the history.

**Cost.** Two reads of the history for each order after a trade's first. If they fail, the estimate stays, with a warning.

**Test.** `test_the_profit_of_an_exit_counts_funding` and `test_the_profit_of_a_stop_counts_funding`, with the real bot.
