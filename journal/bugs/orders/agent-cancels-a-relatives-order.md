# A sub-account's agent cancelled a relative's order

**Found by:** an independent reading of the promises, and then [a run](../../contradictions.md).

**How it showed:** The agent's bid for 0.001 cancelled the parent's ask for 0.1, although an agent acts only for the account that approved it.

**Cause:** An order cancelled any relative's that it met, whoever had sent it.

**Fix:** From version 5, it does so only if its sender may act for that relative. Otherwise it fills past it, and cannot rest. Refusing it outright would let a relative's quote block a stop-loss. Nothing records who placed a leg's entry, so a leg cancels no relative's order.

**Cost:** Each order carries its sender to its market, in 33 bytes. An agent's quote can get `would_cross` where it used to rest. The audit allows such an order to pass, but does not check who cancelled one.

Passing a relative's orders one step at a time let [enough of them block a stop](relatives-orders-block-a-stop.md).

**Test:** `an_agent_fills_past_a_relatives_order_and_never_cancels_it`, `neither_an_agents_stop_nor_a_leg_cancels_a_relatives_order`.
