# A shed order ran after its acknowledged cancel

**Found by:** independent tests of overload and of failovers.

**How it showed:** An order was shed and its cancel ran, and both answers were lost with a connection. A gateway or a client sent both again, and the order rested.

**Cause:** Only a sender that had heard of the shedding held the order back.

**Fix:** [The cancel bars it at the ledger](../../barring-overtaken-orders.md), from version 5.

**Cost:** A leader signs a command for each block with such a cancel. Remembering shed orders takes up to about 60 MB at a leader, and twice that for each ledger at a gateway.

**Test:** `a_shed_order_that_is_sent_again_does_not_run_after_its_cancel`, `an_order_that_a_gateway_shed_is_barred_only_by_its_own_signers_later_cancel` and `a_leader_bars_the_orders_and_exits_that_a_cancel_overtook_and_nothing_else`.
