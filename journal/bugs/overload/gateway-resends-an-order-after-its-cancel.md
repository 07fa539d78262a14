# A gateway resent a shed order after its cancel

**Found by** [an independent script](../../outside-scripts.md#faults).

**How it showed.** With random request ids, an overloaded leader and a gateway whose connection was reset, 6 of 3,223 orders ran after their cancels.

**Cause.** The order's refusal was lost with the connection, so the gateway sent it again. Only a session would have barred it.

**Fix.** A gateway does not resend an order once a later cancel or amendment of its signer has left, unless their ids show that the venue would bar it. It asks what became of the order instead. A cancel that has not left holds nothing back, since the order goes first.

**Cost.** At a failover, an uncounted order that was in flight ahead of any cancel, and did not run, is refused as `overloaded` after its deadline. Clients that count their calls lose nothing.

**Tests.** `a_gateway_resends_an_order_behind_its_cancel_only_if_the_venue_would_bar_it`.
