# A history calls a fill undone after a second restore has brought it back

**Found by** an independent test of standbys.

**How it showed.** The venue was restored from an old backup, and then from the copy that its standby had kept. The position was back, but its fill stayed `undone`, and its blocks were named as a gap.

**Cause.** `fork.rs` compares a restored ledger only with the history's current branch, and nothing takes an `undone` mark back. The ledger has no records from before its snapshot to store again.

**Fix.** None yet. It needs the terms of undone blocks, which `Progress::rewind` drops, and a way to rebuild the orders, candles, fees and marks that `undo` removed.

**Cost.** None.

**Test.** `an_entry_stands_again_once_a_later_backup_has_brought_its_block_back` in `crates/access/history/tests/history/restores.rs`, which is expected to fail.
