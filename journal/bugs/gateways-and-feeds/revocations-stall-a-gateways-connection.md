# Waiting revocations stalled a gateway's connection

**Found by.** An independent test of the fix that paces revocations.

**How it showed.** A key with no funds sent 1,200 full `revoke` commands a second through a gateway. Nearly every order at that gateway was then shed.

**Cause.** Each waiting revocation counted among its connection's questions. Once those were used up, the leader stopped reading the connection, which all the gateway's callers share.

**Fix.** Revocations have their own room on a connection, and one that finds it full is shed at once.

**Cost.** Such a flood can get plain `revoke` commands shed at that gateway. The clients' revocations use another connection, and take turns.

**Test.** `revocations_that_wait_hold_up_no_other_call_on_their_connection`.
