# A stranger could shut the risk desk out of a gateway with `--risk`

**Fixed for a flood from one other address. Open for one from the desk's own address, or from many.**

**Found by:** the project's own review, J39 in the list of known faults.

**How it showed:** A caller kept the gateway's one scenario running, and every other what-if was `overloaded`. Lists of accounts had no limit at all: any number were
made at once, each of up to 100,000 accounts, and encoded on the threads that serve connections.

**Cause:** The one turn went to whoever asked first once it was free, and nobody could wait for it.

**Fix:** Callers wait, and their addresses take turns. So one address delays another by one scenario, however many connections it has. Lists take turns in the same way, apart
from scenarios. Both are encoded within the turn, on a thread that may block.

On a small cluster, beside a stranger on 16 connections, all 12 of the desk's what-ifs were refused before the fix, and all 12 were answered after it.

**Cost:** A what-if that used to be refused at once may now wait 30 s before it is.

**Test:** `what_ifs_that_come_together_wait_their_turns` in `tidewater`, and `one_address_on_many_connections_delays_another_by_one_turn` in `gateway`.

**Still open:** At full size a scenario can take 18 s, so two of them ahead of the desk outlast its wait. Two other addresses can arrange that, or two connections behind the desk's own proxy.
A longer wait only asks for more of them, since a gateway has no logins and cannot tell the desk from a stranger. Anyone can also keep it at its bound of two cores and the copies of the state.
`tidewater what-if` needs no gateway.

**Tests, expected to fail:** `a_flood_from_many_addresses_leaves_the_risk_desk_a_turn` and `a_flood_from_its_own_address_leaves_the_risk_desk_a_turn`, in `gateway`.
