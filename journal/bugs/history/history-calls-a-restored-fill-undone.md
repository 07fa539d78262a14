# A history calls a fill undone after a second restore has brought it back

**Found by** an independent test of standbys.

**How it showed.** The venue was restored from an old backup, and then from the copy that its standby had kept. The position was back, but its fill stayed `undone`, and its blocks were named as a gap.

**Cause.** `fork.rs` compares a restored ledger only with the history's current branch, and nothing takes an `undone` mark back. The ledger has no records from before its snapshot to store again.

**Fix.** The history notes the ledger's list of restores for each run that it undoes. If the ledger returns to that branch and cannot send its blocks, their entries stand again, within the gap. Closing the gap too would need the orders, candles, fees and marks that the first restore removed, and marks are kept nowhere else.

**Cost.** Those blocks stay a gap, with no candles or reports of orders. What is stored of a ledger's branches grows with each restore. Entries that 0.3.0 undid stay undone.

**Test.** `an_entry_stands_again_once_a_later_backup_has_brought_its_block_back` and the test after it, in `crates/access/history/tests/history/restores.rs`.
