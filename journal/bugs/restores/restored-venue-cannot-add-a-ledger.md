# A restored venue could not add a ledger once its others were off

**Found by:** an independent test of the operators' tools.

**How it showed:** With the backup's only collateral ledger retired and switched off, `add-ledger` was refused as `awaiting_repair`. `accept-shortfalls` ran, though a ledger was forgotten.

**Cause:** Adding a ledger takes the venue's keys from an open link, and only a repair counts forgotten ledgers.

**Fix:** From version 6, a [closed](../../closed-until-reopened.md) venue adds a ledger with a frozen link, which needs no sound keys. Reopening counts the ledgers, and shortfalls are accepted only after it.

**Test:** `a_venue_adds_a_forgotten_ledger_with_all_its_links_frozen_and_cannot_reopen_without_it`.
