# With far relays, a change of the venue's leader cancelled the book

**Found by.** The independent check of recorded requests, script `far-failover-wipes-the-book`.

**How it showed.** With relays 200 ms from the ledgers, all of a sound maker's bids were cancelled as `link_stale`, in 12 runs of 12.

**Cause.** A link was awaited for a fixed `stale_after`. A relay needs nearly six round trips to bring an echo from a new leader.

**Fix.** It is also awaited for three times the lag that its bound showed before the interruption.

**Cost.** A link that dies just as the leader changes holds up liquidations for that much longer: about half a second with near relays, and
at most four times `stale_after` in all.

**What failed on the way.** A longer fixed wait would have cost every deployment the most.

**Test.** `a_link_whose_relays_are_far_is_awaited_for_longer`.
