# Revoking an agent left its orders that were in no group

**Found by:** a review of what an agent can lose.

**How it showed:** A revoked agent's bid at the edge of the band still filled.

**Cause:** An order did not record its signer.

**Fix:** From version 5 an account notes the agent that placed or last amended each order. A revocation ends those at once, and they are removed in the background. Reduce-only stops and take-profits stay, as they do under a dead-man's switch. The audit checks that none of the others fills.

Two options were rejected. Voiding all of the account's orders would take a maker's quotes whenever it retired a key. Tagging only what an agent places would let it move its owner's order to a bad price instead

**Cost:** An agent's open order takes 48 more bytes in a snapshot, and two index entries. That was not timed. Orders from before the activation have no agent, and so stay.

**Test:** Those in `orders/revoked_agents.rs`, and the audit's `one_that_fills_an_order_of_a_revoked_agent`.
