# A stranger held a replica's turns at exporting

**Found by:** a review of shared pools.

**How it showed:** Two requests for a block a minute away kept an audit from starting.

**Cause:** A turn was taken on request, and was never recalled.

**Fix:** It is taken 2 s before its block, and is on lease.

**Cost:** A reader that falls 30 s behind is cut off if another waits.

**Test:** `an_audit_gets_an_export_beside_a_stranger_who_asks_for_later_ones`.

## From two addresses

**How it showed:** A stranger who asked again before each lease ended kept both turns at every replica.

**Cause:** An audit needs three replicas at one block, so it could wait only half a second for its turns.

**Fix:** A reader first waits in line for a turn at each replica, and names its block once it has three. It does that by asking for stamp 0, which older replicas simply refuse.

**Cost:** One more round trip. Beside busy replicas an audit or a what-if waits, for up to 700 s at each, where it failed at once.

**Test:** `an_audit_and_a_risk_desk_get_exports_beside_strangers_who_keep_every_turn`.

**Still open:** By reading, a stranger who really reads states of over 60 MB at three replicas can end its turns so far apart that the audit's reservations lapse. Shorter turns do while a replica is down.
