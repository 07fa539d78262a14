# Through a gateway alone, `oracle --still` cannot start while all links are dark

Found by an independent test of the clients.

**How it showed.** The oracle logged `unproven`, and the venue's prices stayed stale.

**Cause.** It starts from proven prices. With no linked ledger and no way to the replicas, nothing confirms that the proof's keys are still in force.

**Fix.** None, and none was built. Taking the unconfirmed state would let a gateway that holds retired keys choose the prices that the oracle signs.

**Cost.** Such an oracle needs a way to the replicas, prices of its own, or `--unproven`.

**Test.** `on_a_dark_link_an_oracle_holds_prices_still`, which is expected to fail.
