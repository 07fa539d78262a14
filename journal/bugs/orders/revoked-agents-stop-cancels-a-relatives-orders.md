# A revoked agent's stop cancels a relative's orders

**Found by** an independent test of money on an aged deployment of 0.5.0.

**How it showed.** A sub-account's agent placed a reduce-only stop, and was revoked. The stop fired, and cancelled all ten bids of the parent, which had never approved that agent. While the agent is approved, it cancels none.

**Cause,** from reading. `remove_revoked_orders` forgets who placed a stop that stays, and `sender_of_held` then takes it for the owner's.

**Still open.** No fix has been tried. Such a stop should count as `Sender::Unknown`.

**Test.** None.
