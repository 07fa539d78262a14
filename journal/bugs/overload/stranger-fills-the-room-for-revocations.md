# A stranger fills the venue's room for revocations

**Found by:** an independent test of floods.

**How it showed:** After 600 calls with made-up ids, a trader's orders with deadlines of 10 s could not be revoked. Their refusals were final only at their deadlines.

**Cause:** The venue's room and each gateway's batches went to whoever came first. A stranger can make up secrets too.

**Fix:** Callers take turns at both, with `host::turns`. A leader passes revocations on no faster than they expire, and from version 5 the venue has room for all that this pace allows.

**What failed on the way:** The ledger cannot share the room itself. Revocations are signed by throwaway keys, and an owner's signature on each would cost what shedding saved.
Making the room itself a pool of turns was dropped on paper, since a stranger could take all of it for 12 s.

**Cost:** Deadlines of 12 s can be revoked at 87,000 a second, and those within 3 s at 350,000. At worst the room adds 40 MiB to a cut, where it added 16. A later command can pass a revocation that waits.

**Test:** `a_leader_takes_a_flood_of_revocations_no_faster_than_they_expire_and_a_traders_at_once`, `a_trader_revokes_through_a_gateway_that_a_stranger_floods_with_revocations`,
`a_strangers_revocations_leave_room_for_a_traders` and `paced_revocations_that_all_have_one_deadline_leave_room`.

**Still open:** As at [any pool](../../shared-pools.md#still-open), enough addresses outlast a caller's wait. By reading, three at the leader are enough against a gateway that is flooded too.
