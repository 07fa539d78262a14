# Strangers can shut relays out of a gateway

**Open.**

**Found by.** The independent review of known limits (W30, J23).

**How it shows.** 256 connections each ask a gateway for a lane's cursor, and stay open. The next relay's first call is refused as `overloaded`.

**Cause.** Anyone may relay, so a gateway gives its 256 places for a ledger to whoever asks first. A connection keeps its place until it closes,
even if it delivers nothing.

**What was tried.** Nothing. A relay that is pointed at the replicas themselves does not depend on a gateway.

**Test, expected to fail.** `strangers_who_deliver_nothing_leave_room_for_a_relay`.
