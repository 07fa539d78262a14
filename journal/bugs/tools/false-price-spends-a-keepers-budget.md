# A false price spent a keeper's budget

Found by an independent test of proven reads.

**How it showed.** A gateway listed SALT at a cent, and the keeper locked 40,000 for a shortfall of $760.

**Cause.** The price and haircut came from listings, which have no proof.

**Fix.** `Client::listed_assets` takes them from the certified state.

**Cost.** One more proof for each look at a thin margin.

**Test.** `a_keeper_sizes_no_top_up_by_a_false_price_or_haircut`.
