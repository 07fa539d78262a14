# A stranger could blind every keeper behind a gateway

**Found by:** an independent test of proven reads.

**How it showed:** 48 connections kept asking for states 50 s ahead. A keeper read nothing for 25 s, and its owner was liquidated.

**Cause:** Each call held one of 1,024 turns while the follower waited for its state, and turns went to calls in the order that they came.

**Fix:** Such callers wait at the gateway with no turn, and share one question for the next state. Turns are [shared by address and connection](../../shared-pools.md). Pages and whole states have their own.

**Cost:** The first read of each new state takes one more round trip to the follower. A gateway asks for 16 pages at a time.

**Test:** `calls_for_future_states_do_not_delay_a_proven_read` in `replica`.
