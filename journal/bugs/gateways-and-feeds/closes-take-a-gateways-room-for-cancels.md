# Closes took a gateway's room for cancels

**Found by:** an independent test of overload.

**How it showed:** Beside 1,000 traders' reduce-only orders, a maker's batches of cancels were refused.

**Cause:** A leader had three kinds of command, and a gateway two.

**Fix:** Both use `CommandKind`.

**Cost:** A gateway may hold 4 MiB more for each ledger.

**Test:** `a_flood_of_closes_takes_no_room_from_cancels`.
