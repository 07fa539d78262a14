# A stall cancelled the book if marks came back before collateral prices

**Found by.** The independent check of the core's version 3, by reading. A test of the rules confirmed it.

**How it showed.** After a stop of 3 s, one stop order cancelled all 20 bids of a rich maker as `prices_stale`.

**Cause.** An outage makes every price old. Makers were spared only for an awaited link.

**Fix.** A price that an outage made old is awaited too. An order stops at a maker that lacks a price meanwhile, and a forced close waits
for it.

**Cost.** If a feed dies in an outage, one such maker can block its side of a market, and its liquidations, for 10 s. Bankrupt accounts are
still closed.

**What failed on the way.** Waiting through the 30 s after any outage was dropped on paper: a feed that was dead already would have blocked
the book after every stall.

**Test.** `a_stall_costs_no_maker_its_orders_while_its_collateral_price_is_on_its_way` and `stalls_cannot_keep_a_dead_price_awaited`.
