# A stranger held a replica's turns at exporting

**Found by:** a review of shared pools.

**How it showed:** Two requests for a block a minute away kept an audit from starting.

**Cause:** A turn was taken on request, and was never recalled.

**Fix:** It is taken 2 s before its block, and is on lease.

**Cost:** A reader that falls 30 s behind is cut off if another waits.

**Test:** `an_audit_gets_an_export_beside_a_stranger_who_asks_for_later_ones`.

**Still open:** By reading, a stranger with two addresses can still hold both by asking again every 30 s.
