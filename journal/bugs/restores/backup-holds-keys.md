# A backup held the replica's keys

**Found by:** the independent check of guards, script `guards/backup-holds-keys`.

**How it showed:** With one folder as both `--keys` and `--data`, the backup held `identity.key` and `link.key`, and a restore
copied them to another machine.

**Cause:** The copy took every plain file but one.

**Fix:** It takes only the log, the snapshot, the roster and the note of a loss, by the names that the store itself gives. A
restore of an older backup leaves its keys out too.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_copy_holds_the_ledger_as_it_was_read_and_nothing_else` in crates/access/operations/src/backup.rs.
