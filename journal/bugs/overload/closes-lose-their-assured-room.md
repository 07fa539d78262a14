# Closes lost their assured room

**Found by** a review of the leader's queues, and then a test in which 50 accounts on 180 connections filled the 16 MiB for closes. A quiet trader's close was refused as `overloaded`.

**Cause.** Closes used to wait among cancels, of which each connection is assured 4 KiB. They got a queue of their own without that assurance,
and each signer's first close on each connection is never shed.

**Fix.** A connection is assured as much of closes as of cancels.

**Test.** `closes_that_fill_their_room_leave_a_quiet_connection_enough_for_its_own`.
