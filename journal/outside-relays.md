# Relays that others write

**Problem.** A second relay could be written only from the source, and could connect only on loopback, because the stream's TLS uses raw public
keys. Nobody could tell whether a relay was useful, or the last one.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Transport | JSON at a gateway, which already has an ordinary certificate | Certificates on replicas. Every operator would need a name and a renewal, and a relay would still need Borsh |
| Deliveries | `POST`, one at a time on a connection | On the WebSocket. It would need ids and a window, and the binary stream exists for those who need speed |
| Which relay was first | The leader's answer says so. It knew already | A name in each proof's block, which costs log space and can be forged |
| Counting relays | Open connections that delivered lately, on the lane with the fewest | Keys for relays, which the brief says that they do not need. Addresses, which a gateway hides |
| What was seized and paid | Counted from events, in the process | Sums in the state, which would change its format for a metric |
| Auditing one ledger | The audit's own path for blocks that it cannot see, for all of a peer's blocks | A second, smaller audit |

None of these was timed against another: they are off the path of an order, and add a map entry to a delivery.

**What was missed at first.** A gateway answers a second relay's identical proof without asking the leader, so a relay that is always second would never be
counted. Its own copy now goes every 2 s. And one pass of `relay --once` is not enough: a lock counts only after its ledger has echoed the venue, and a release
that seizes needs its result carried back. It makes three round trips.
