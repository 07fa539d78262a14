# Strangers could shut relays out of a gateway

**Found by:** the independent review of known limits (W30, J23).

**How it showed:** 256 connections each asked a gateway for a lane's cursor, and stayed open. The next relay was refused as `overloaded`. Streams of proofs that
never came did the same, and so did taking all of the gateway's connections.

**Cause:** Anyone may relay, and a gateway gave each place to whoever asked first, for as long as they stayed.

**Fix:** A relay borrows a connection to a ledger for one call, and calls take turns. Connections that achieved nothing are closed first. When the gateway
itself is full, the address with the most connections makes way for another.

**Cost:** Each of a relay's calls runs in a task of its own. Under a flood a relay waits its turn, and may have to connect again. A full gateway closes a
newcomer that it used to keep waiting.

**What failed on the way:** Places that are kept for relays which have delivered would not do, since a stranger can deliver one good proof and a new relay has
delivered none.

**Test:** `strangers_who_deliver_nothing_leave_room_for_a_relay`, `strangers_who_ask_for_proofs_that_never_come_leave_room_for_a_relay_that_is_behind`,
`one_address_that_has_filled_a_gateway_makes_way_for_another`, and those in the gateway's `pool.rs` and `places.rs`.

**Still open:** A flood from the relay's own address, as behind a proxy, or from as many addresses as there are places, cannot be told from honest clients.
Relays have no identity, by design.
