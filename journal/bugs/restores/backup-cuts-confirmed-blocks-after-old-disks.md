# A backup cut off confirmed blocks

**Found by** an independent test of backups.

**How it showed.** Five replicas came back from old images. A backup of an original disk succeeded with no warning, and lacked a confirmed mint that the disk had.

**Cause.** The command took a block that the ledger lacks for one that never committed.

**Fix.** It never cuts a log. It refuses a folder whose last block the ledger has replaced, and `--as-is` takes all of it.

**Cost.** A deposed leader's folder is refused until its replica has rejoined.

**Test.** `a_folder_with_blocks_that_the_ledger_replaced_is_backed_up_whole_or_not_at_all` in `crates/tidewater/tests/tidewater/operating/backups.rs`.
