# `set-price` hung if the venue stopped after its first report

Found by an independent test of the clients.

**How it showed.** It was still running 45 s later.

**Cause.** It shared the oracle's endless retries.

**Fix.** Each step gives up after 12 s, with status 4 once a report may have run.

**Cost.** None.

**Test.** `set_price_gives_up_on_a_venue_that_stops_after_its_first_report`.
