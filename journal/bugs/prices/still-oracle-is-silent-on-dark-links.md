# Through a gateway alone, `oracle --still` could not start while all links were dark

Found by an independent test of the clients.

**How it showed.** The oracle logged `unproven`, and the venue's prices stayed stale.

**Cause.** It starts from proven prices, and a proof's keys are confirmed only by the replicas or by a linked ledger with recent news.

**Fix.** Failing that, it takes a recent state whose keys a linked ledger accepts now and none contradicts, however old their news is. Taking the state with no witness would let any keys that were ever retired choose the prices.

**Cost.** The start takes up to 3 s more, and one collateral ledger must answer. Three keys that were retired while that ledger's link was dark are believed, as they already are if their thief feeds it.

**Test.** `on_a_dark_link_an_oracle_holds_prices_still`.
