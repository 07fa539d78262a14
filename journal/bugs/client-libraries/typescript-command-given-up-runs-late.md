# A command that TypeScript gave up could run after later ones

**Found by:** an independent test of the clients, by reading.

**How it showed:** With a `patience` under the deadline, a copy could wait on a stalled path while a later cancel ran elsewhere.

**Cause:** The outbox forgot a command once it had reported it as unknown.

**Fix:** Until it expires, it is resent ahead of the next command.

**Cost:** One more copy.

**Test:** "a command that was given up is resent ahead of a later one" in `docs/failover-cases.json`.
