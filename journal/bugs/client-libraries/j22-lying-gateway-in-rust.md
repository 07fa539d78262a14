# A gateway that lied could make a Rust client pay or order twice

**Found by:** the project's own review, J22 in the list of known faults.

**How it showed:** In a test, a gateway passed a transfer on and called it refused. It could also call a filled order unfilled, or hold a
command back and say that it was shed. A caller who believed that would sign another.

**Cause:** Answers were not signed.

**Fix:** Any replica now signs, on request and with its identity key, the receipt that a resend would get. The client asks for that before
it reports that a command did not run, or that part of an order did not. Without a good signature the outcome is unknown. The gateway asks a
replica that the client's file lists, so an old file still works.

**Cost:** Each such answer takes a second round trip, a linearizable read and a signature. Through a gateway, `overloaded` is an unknown
outcome, unless `trusts_gateway` is set. So is any refusal by way of a gateway or replicas of version 2, which cannot sign one, unless the client reaches the replicas itself.

**What failed on the way:** Resending refused payments to the replicas helped only clients that can reach them. Signing every receipt would
cost the leader a signature for each order. Reusing the request id for the second command protects it for only five seconds past the
deadline. Link keys would not do, since a repair breaks their chain.

**Test:** `a_false_refusal_does_not_get_a_command_signed_twice`, `an_order_that_filled_is_not_said_to_be_refused_or_unfilled`,
`a_refusal_that_no_replica_has_signed_is_an_unknown_outcome`, `a_payment_that_a_gateway_says_it_shed_is_an_unknown_outcome` and
`an_outcome_and_a_revocation_are_signed_by_whichever_replica_the_caller_lists`.

**Still open:** Reads and feeds are not signed. A program that repeats a command because a read does not show it makes the same calls as one
that wants a second command, so no client can refuse the one and sign the other. Such a program should resend the signed bytes, or read from
the replicas.
