# A backup to a slow disk called a healthy replica damaged

**Found by:** the independent check of power cuts, script `power/backup-to-a-slow-disk`.

**How it showed:** With a log that grew by 10 MB a second and a backup disk that stored 12 MB a second, most backups failed with
`bad_backup`.

**Cause:** The copy opened every file first, which guards against removal. But the store reuses a purged segment's file, so an
open file changed before its turn came. Spare and set-aside files were copied first, and used up the time.

**Fix:** The log is read into memory, and the snapshot's files, which never change, are opened, before anything is written.

**Cost:** A backup holds the log in memory while it writes it, which is usually about 128 MiB.

**What failed on the way:** Nothing.

**Test:** `a_copy_holds_the_ledger_as_it_was_read_and_nothing_else` in crates/access/operations/src/backup.rs.
