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

**A further attempt, not kept.** A full gateway gave newcomers 128 spare places, and ended the oldest of those for each further one. It ran as a real process with 512 places, against `relay --once`,
which had 7 s. Each cell counts the runs in which the relay finished, three under a flood from its own address and three under one from 800 addresses.

| The flood | As it is | With spare places |
| --- | --- | --- |
| None | 3 of 3 | 3 of 3 |
| Holds its connections | 0 of 6 | 6 of 6 |
| Connects again when closed, about 3,000 times a second | 0 of 6 | 6 of 6, but took two to four times as long |
| The same, about 9,000 times a second | Not run | 1 of 6 |

So a flood only has to connect faster, and three small processes were enough. Honest newcomers to a full gateway would also be cut off in mid-call, where they are now turned away at once and try another.

**Tests, expected to fail:** `a_flood_from_many_addresses_leaves_room_for_a_relay` and `a_flood_from_its_own_address_leaves_room_for_a_relay`.
