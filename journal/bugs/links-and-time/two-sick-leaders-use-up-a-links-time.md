# Two sick leaders in quick succession cancelled resting orders

**Found by** an independent check of a record of clients' requests, in its scenario `far-leaders`.

**How it showed.** Changes of leader cancelled 4 orders and refused 17 home releases, against the promise that they do neither.

**Cause.** A leader whose client port is blocked leaves links stale for about 3 s before it is replaced. A link's makers are
[spared](sick-collateral-leader-wipes-the-book.md) for 4 s, and three things cut that short:

- The link won the time back at a tenth of the rate, as if a relay had been at fault. A second such leader within about 30 s found it used up.
- The venue's next leader did not await a link that its sick one had left stale, so the election and the first echo had to fit in the last second.
- A link that outlasted its wait after an election at the venue lost all 4 s, though its own ledger might be replacing a sick leader.

**Fix.** A link gets its time back at once if it returns after an interruption of the venue, or under a new term of its own ledger. A link that has been dark for under
4 s is awaited for 2 s after an interruption, once, and its 4 s start again. Time for which it is awaited does not count toward the 4 s.

No credit depends on any of this. The waits hold up closes, and each is bounded until the link is fresh again: those that are new last at most a tenth of a seizure window
each. A collateral ledger could name a new term every few seconds, so what its terms give back comes from a reserve of 30 s, which refills at a tenth of the rate.

**Cost.** If a link dies as the venue changes leader, its makers hold up a book for 4 s longer. If it died just before, all liquidations and stops wait for 2 s too.
A ledger that keeps changing leaders can hold up a book for 34 s, and then for a sixth of the time.

**What failed on the way.** Giving time back for every new term, with no reserve, was dropped on paper: one ledger could then block every market.
The wait for a link that was dark already was at first [too long](late-wait-ignores-the-lag.md).

**Still open.** Two sick leaders of one collateral ledger, with no round trip between them, are treated as a dead link after 4 s. The venue's blocks are the same in both cases,
so no rule can tell them apart. Any longer time falls to one more sick leader, and with no limit one order on a dead link would block its market for good.
That rules out only a longer wait. Taking such an order off the book until its link is back has not been tried. It needs a new state of an order in feeds and clients, and a rule for one that would cross on its return.

**Leaving the order on the book failed** (`aa7d5519`). Once its 4 s were over, takers passed over a maker on a dark link, as they do a relative's order. The open test then passed, and no dead link counted as alive.
But nothing can rest across an order that stays, so a minute after its link had died, one bid still had every offer at or below its price refused with `would_cross`. Five tests that expect such a maker to be cancelled failed too.
One of them expects that at 3.9 s, in the state in which the open test expects the orders to remain at 8 s. So no rule passes both.
`a_dead_links_bid_keeps_no_offer_off_the_book` now guards against this design.

Another cure, also untried, leaves the rules alone. A leader with a blocked port for clients still reaches its followers, so they could pass proofs on over the peers' connections. The link would then never go stale.

**Test.** `two_sick_leaders_in_quick_succession_cost_no_maker_its_orders`, `the_links_that_a_sick_leader_of_the_venue_cut_off_are_awaited_by_the_next`,
`an_election_at_the_venue_takes_no_time_from_a_ledger_that_is_replacing_a_sick_leader`. For the opposite error: `elections_cannot_keep_a_dead_link_awaited`,
`a_ledger_that_keeps_changing_leaders_holds_up_a_book_for_a_sixth_of_the_time_at_most`, `a_link_that_was_long_dark_is_not_awaited_after_an_election`.
`a_collateral_ledgers_two_sick_leaders_in_a_row_cost_no_maker_its_orders` is expected to fail.
