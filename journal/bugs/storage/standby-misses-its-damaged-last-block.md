# With its ledger down, a standby missed a damaged `last-block.json`

**Found by** an independent test of replicas, disks and power cuts. 0.3.0 has it too.

**How it showed.** The standby showed its block, while `operator restore` refused the folder.

**Cause.** Reading the copy back left that file out, and only a new block had it written.

**Fix.** It is written again after each reading.

**Cost.** None.

**Test.** `a_standby_replaces_a_damaged_copy_and_neither_shows_nor_changes_one_that_it_cannot`.
