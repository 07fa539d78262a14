# A stranger could end the open connections behind a proxy

**Found by.** The independent check of the fixes to clients and tools, script `stranger-cuts-off-a-proxys-open-connections`. No release had it.

**How it showed.** A gateway with 512 places served 300 feeds from one address. A stranger with ten addresses, who sent no byte, ended 253 of them.

**Cause.** A regression of [the fix](strangers-shut-relays-out-of-a-gateway.md) for a full gateway. A newcomer took the place of a connection from the address that had the most, and all clients behind a proxy have one address.

**Fix.** No connection is ended to make room. The last places are kept for addresses that have few.

**Cost.** One address can have an eighth fewer connections, or 4,096 if that is less. A flood from many addresses can still fill a gateway.

**What failed on the way.** Nothing.

**Test.** `one_address_that_has_filled_a_gateway_leaves_room_for_another` and `the_last_places_go_to_addresses_that_have_few`.
