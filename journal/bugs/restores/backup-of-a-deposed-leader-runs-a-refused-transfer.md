# A backup of a deposed leader ran a transfer that had been refused

**Found by** an independent test of changes to a running deployment.

**How it showed.** A leader logged a transfer and died, and the ledger then refused it. After a restore from that replica's backup, the payee had the money.

**Cause.** A backup kept the whole log, committed or not.

**Fix.** `operator backup` asks the ledger. A replica that has executed as far in the same term settles it. After a later term, the folder is refused unless the records have its last block.

**Cost.** The command waits up to 2 s for a silent replica, and 10 s for an election. If no replica that answers has gone further, the last blocks stay, with a warning: a survivor's log looks the same whether or not they were saved, and cutting them could lose confirmed writes.

**Test.** `a_folder_with_blocks_that_the_ledger_replaced_is_backed_up_whole_or_not_at_all` in `crates/tidewater/tests/tidewater/operating/backups.rs`.
