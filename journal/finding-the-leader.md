# Finding the leader

**Problem.** A failover may cost 450 ms, and the replicas' own silence timer takes 250 of them. A killed leader closes
its connections, but a paused or cut-off one does not, and a cut-off one still answers pings. The same client must work
150 ms from a loaded leader, where a short timeout would resend everything in flight just when that hurts most.

**Considered, not built.** A timeout for each call has no value that suits both cases. A ping misses the cut-off leader.

**Chosen.** Suspicion is cheap and acting on it is not, so they are separate. 100 ms without progress starts a survey of
the five replicas, with at most one question outstanding to each. Calls move only when one leads in a later term.

**Evidence**, on a simulated clock, in `crates/access/client/tests/client/failover.rs`: the successor answers within 60 ms of
its election whether the leader was killed, paused or cut off; and with 600 to 800 ms round trips, ten commands are
sent ten times.

**Wrong guess.** The ledger's clock was read once, from the greeting, and only `execute` corrected it. The simulator
found callers of `sign` and `submit` stuck for good after a greeting from a leader whose wall clock was wrong. The
clock is now read again after any refused deadline.
