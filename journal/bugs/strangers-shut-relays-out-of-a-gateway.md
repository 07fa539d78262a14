# Strangers could shut relays out of a gateway

**Found by:** the independent review of known limits (W30, J23).

**How it showed:** 256 connections each asked a gateway for a lane's cursor, and stayed open. The next relay was refused as `overloaded`. Streams of proofs that
never came did the same, and so did taking all of the gateway's connections.

**Cause:** Anyone may relay, and a gateway gave each place to whoever asked first, for as long as they stayed.

**Fix:** A relay borrows a connection to a ledger for one call, and calls take turns. Connections that achieved nothing are closed first. Cursors that are not
known to be on their lane take turns apart. The last of the gateway's own places are kept for addresses that have few.

**Cost:** Each of a relay's calls runs in a task of its own. Under a flood a relay waits its turn, and may have to connect again. One address can have 4,096
fewer connections, or an eighth. A full gateway closes a newcomer that it used to keep waiting.

**What failed on the way:** At first the address with the most connections made way for others. The independent attempt to break that ended the open feeds
behind a proxy with it. It also kept a relay from catching up, with a thousand false cursors that each used a whole turn.

**Test:** `strangers_who_deliver_nothing_leave_room_for_a_relay`, `strangers_who_ask_for_proofs_that_never_come_leave_room_for_a_relay_that_is_behind`,
`so_do_strangers_who_ask_again_each_time_that_they_are_refused`, `one_address_that_has_filled_a_gateway_leaves_room_for_another`, and those in the gateway's
`pool.rs` and `places.rs`.

**Still open:** A flood from the relay's own address, as behind a proxy, or from many addresses, can still take every place before a relay connects. It cannot
be told from honest clients, since relays have no identity, by design.
`a_flood_from_many_addresses_leaves_room_for_a_relay` is expected to fail.
