# The command line left a stalled gateway in time only during a query

Found by an independent test of the clients.

**How it showed.** One connection stalled, and new ones worked. `cancel --all` and `transfer` exited with 4 after 12 s, and `account` with 1.

**Cause.** Only queries probed the connection. Otherwise it was given up after 12 s, which is the command line's whole patience.

**Fix.** Whenever calls of any kind have had no answer for a second or two, the gateway must show life within 4 s. This replaces the probe in queries.

**Cost.** A ping each second while calls wait. A gateway that is silent for 5 to 6 s is left, and its commands are sent again.

**Test.** `a_gateway_that_stalls_is_left_in_time_whatever_the_call`.
