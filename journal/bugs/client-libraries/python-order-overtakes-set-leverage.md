# In Python, an order overtook `set_leverage`

Found by an independent test of the clients.

**How it showed.** With both called at once, a bid rested at the old leverage, and the change was refused.

**Cause.** `set_leverage`, `seize_first` and `release_all` read before they took a place in line.

**Fix.** They take it first, and `release_all` keeps it for all its releases. `extend_all` [came later](python-calls-overtake-extend-all.md).

**Cost.** An order waits for an earlier `release_all`, for at most half its deadline. The remaining releases then fail unsent.

**Test.** `test_no_order_overtakes_a_call_that_reads_first`.
