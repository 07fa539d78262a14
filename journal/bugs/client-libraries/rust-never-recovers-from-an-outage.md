# A Rust client never recovered from a long outage

**Found by** a soak, and shown by an independent test of limits.

**How it showed.** After 36 s without a venue, a client that sent 50 commands a second from 40 ms away had none served in the next 30 s.

**Cause.** The first call in line read the names within its own patience, and that call was always about to expire.

**Fix.** Each read [runs in a task of its own](../../one-line-for-each-signer.md), and a call that waits ends at its deadline.

**Tests.** `a_client_that_sends_all_through_a_long_outage_is_normal_just_after_it` and `a_read_outlives_the_call_that_began_it`.
