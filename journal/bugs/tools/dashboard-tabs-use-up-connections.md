# Three tabs of the dashboard called a working gateway unreachable

**Found by.** The independent check of the dashboard in a browser, find 6.

**How it showed.** With the venue paused they said `healthy` for 8 s, and then "gateway unreachable".

**Cause.** Requests that waited for the venue held all six of the browser's connections.

**Fix.** Requests that wait for one ledger take turns across tabs, by a Web Lock. Hidden tabs rest.

**Cost.** Browsers have such locks only on HTTPS and on loopback.

**What failed on the way.** Nothing.

**Test.** `test_requests_that_wait_for_the_venue_leave_all_tabs_their_connections`.
