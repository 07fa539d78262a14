# A gateway that lied could make a Rust client pay twice

**Found by:** the project's own review, J22 in the list of known faults.

**How it showed:** In a test, a gateway passed a transfer on and called it refused. A caller who believed that would sign another.

**Cause:** Answers are not signed.

**Fix:** In part. A payment that a gateway refuses is sent unchanged to the replicas, whose answer counts. A client that cannot reach them
still believes the gateway, and so does any client about an order.

**Cost:** A refused payment takes a second request, or 2 s more if the replicas cannot be reached.

**What failed on the way:** Calling every refusal unknown would leave a client that reaches only its gateway unable to learn that it lacks
funds.

**Test:** `a_false_refusal_does_not_get_a_command_signed_twice`.
