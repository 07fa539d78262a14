# A collateral ledger's sick leader cost the venue its book

**Found by.** The independent check of recorded requests, script `far-failover-wipes-the-book` with a blocked port.

**How it showed.** The ledger's watchdog took about 3 s to replace its leader, so the link was stale for a second. One order of 0.001 then
cancelled all 20 of a sound maker's bids.

**Cause.** A maker was spared only while its link was awaited, which follows an interruption of the venue itself.

**Fix.** It is also spared for the first 4 s that its link is stale. A link wins that time back at a tenth of the rate, so a relay that
comes and goes cannot hold up a book.

**Cost.** Orders that meet such a maker are refused with `link_stale` for up to 4 s, even if they reduce risk. Liquidations and home
releases wait as long. Seizures and bankruptcies do not, so the wait leaves no debt, but an account that falls further meanwhile is swept and not closed on the book.

**What failed on the way.** Treating the link as awaited was dropped on paper: every liquidation would then wait whenever any relay lagged.
Filling behind the maker would break priority by price and time. At first every forced close cancelled them and home releases were refused,
which an independent check showed with `sick-leader-and-a-liquidation`. Then only a close below two thirds of maintenance margin, or among over 1,000 breaches,
did so. It cancelled sound orders and deleveraged, which is the harm that waiting risks.

**Test.** `a_collateral_ledger_that_replaces_a_sick_leader_costs_no_maker_its_orders`,
`a_breach_and_a_home_release_wait_for_a_link_that_has_just_gone_stale`,
`a_deep_breach_costs_no_maker_its_orders_on_a_link_that_has_just_gone_stale`.
