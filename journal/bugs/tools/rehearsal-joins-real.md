# A rehearsal with an old file disturbed the real ledger

**Found by:** the independent check of the operators' tools, script `operators/rehearsal_joins_real`.

**How it showed:** The spares dialled a real replica, and made real ones rejoin again and again.

**Cause:** The backup named a later holder of a seat than the rehearsal's file, and so overruled it.

**Fix:** `restore` refuses such a backup with a rehearsal's file. A real restore still takes it, since no newer file may be left.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_rehearsal_refuses_a_backup_from_after_a_replacement` in crates/access/operations/src/rehearsal.rs.
