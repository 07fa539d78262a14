# A standby deleted the only copy of confirmed blocks

**Found by** an independent test of the operators' procedures.

**How it showed.** Five replicas came back from older disk images. The standby replaced a copy past block 163 with one at block 23, and deleted the first.

**Cause.** A later term counted as having passed the old copy, which was kept only if terms had been skipped. A copy that had lost its link was swept too. And if the replicas used a term again, their blocks were appended to the old log.

**Fix.** The old copy is kept unless the ledger's record of its last block has the same stamp. Each connection asks for the copy's last entry again, and compares it.

**Cost.** A copy is also kept when the records are gone, and takes disk until an operator answers `TidewaterStandbyRetainsCopy`. Each connection fetches one more entry.

**Test.** `a_standby_keeps_the_blocks_that_five_old_disks_have_lost` in `crates/tidewater/tests/tidewater/operating/standby.rs`, and `a_copy_is_not_continued_from_a_log_that_has_another_block_at_its_last_position` in `crates/runtime/consensus/tests/consensus/standbys.rs`.
