# A cancel overtook its own order at a cold start or a failover

**Found by:** two independent checks, with the scripts `clients/cancel-overtakes-order-at-gateway` and
`record/gateway-reorders-at-failover`.

**How it showed:** About half of 50 pipelined orders outlived their cancels.

**Cause:** Each command waited for a connection and resent by itself, and the waiters woke in no set order. Waiting for the first reading of
the clock had the same effect.

**Fix:** Each handle has an `Outbox`. A call first sends every earlier command that the present connection has not carried. A command that
is refused as `unavailable` ends the connection, so that all start again in order. A shed command is not resent behind its signer's cancel,
nor by a gateway behind any later command.

**Cost:** Two short locks more for each command. A shed order that a cancel has followed comes back as `overloaded`.

**What failed on the way:** A task that owns the queue was rejected, since it adds two hand-overs to every command.

**Test:** `commands_arrive_in_order_from_a_cold_start`, `commands_are_resent_in_order_and_ahead_of_those_made_during_the_election`,
`a_shed_order_is_not_resent_behind_its_cancel` and `no_cancel_overtakes_its_order_at_a_new_gateway_or_in_an_election`.
