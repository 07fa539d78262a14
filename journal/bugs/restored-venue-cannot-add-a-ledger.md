# A restored venue cannot add a ledger once its others are off

**Found by:** an independent test of the operators' tools.

**How it showed:** With the backup's only collateral ledger retired and switched off, `add-ledger` was refused as `awaiting_repair`. `accept-shortfalls` ran, though a ledger was forgotten.

**Cause:** Adding a ledger takes the venue's keys from an open link, and only a repair counts forgotten ledgers.

**Fix:** None was tried.

**Test:** None.
