# A stranger fills the venue's room for revocations

**Found by:** an independent test of floods.

**How it showed:** After 600 calls with made-up ids, a trader's orders with deadlines of 10 s could not be revoked. Their refusals were final only at their deadlines.

**Cause:** All share one room. A stranger can make up secrets too.

**Fix:** None yet. Sharing the room by account needs a signature on each revocation.

**Test:** `a_strangers_revocations_leave_room_for_a_traders`, which is expected to fail.
