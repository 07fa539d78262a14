# A leader that one relay reached kept its place, and a stranger could keep a sick one there

**Found by** the independent check of the watchdog, and by reading.

**How it showed.** In tests, a client that was cut off from the leader alone was never served while a relay reached that leader. And once a stranger's calls had made four replicas
step down, a fifth whose execution hung stayed leader for as long as they sat out.

**Cause.** Calls that followers turned away counted only while the leader had none. Sitting out for that reason counted as being sick.

**Fix.** A leader also steps down if two followers turn such calls away for 5 s, and hands over to one of them. Since anyone can make those calls, that ends no term that is
under 30 s old, and nobody sits out for it. A replica that sits out only because clients missed it may succeed a leader that has any other fault.

**Cost.** Anyone who can reach two followers can move the leadership once in 35 s. A leader asks its followers how they are once a second. A client that misses a new leader waits for up to 35 s.

**What failed on the way.** Nothing.

**Since then.** Followers [pass such clients on](../../leadership.md), which removes that cost.

**Test.** `a_leader_that_one_relay_reaches_serves_clients_that_cannot` and `a_stranger_cannot_move_the_leadership`, in the replica crate.
