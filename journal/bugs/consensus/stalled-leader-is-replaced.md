# A leader that gets no processor for a moment loses its place (open)

**Found by** the independent check of clients' records, as leaders that were lost with no fault on a busy machine.

**How it showed.** A leader that stood still for over `--silence` was replaced. That costs an election, and no data, order or answer.

**Cause.** Its followers see only silence, as they do from a leader that has lost power.

**Fix.** None exists. Up to the moment at which they must decide, the two look the same, so a leader that may stall for some time can also be dead for that long. Hosts that stall often
[get more patience](../../../docs/replication.md#elections), up to `--silence`, which operators can raise.

**Cost.** None.

**What failed on the way.** A silence of 1.1 s was run, so that a busy leader too would survive half a second. A hung leader was then no longer replaced within three seconds, and six tests of the replica crate failed.
A dead one would take over half of the two seconds that a proof has, and a longer stall would still depose it.

**Test.** `a_leader_that_stands_still_for_half_a_second_keeps_its_place`, in the replica crate, is expected to fail.
