# A standby's restart hid a damaged log

**Found by** an independent test of the operators' procedures.

**How it showed.** After a flipped bit and a restart, the standby showed block 70, and its backup ended at block 65 with no warning.

**Cause.** The standby repaired its copy as a replica would, and took its metric from `last-block.json`. `operator backup` did not read that file.

**Fix.** A copy that is damaged, or ends before that block, is not opened or shown. `operator backup` refuses it, unless it is given `--as-is`.

**Cost.** A backup that has lost files now needs `--as-is` too.

**Test.** `a_standby_replaces_a_damaged_copy_and_neither_shows_nor_changes_one_that_it_cannot` in `crates/tidewater/tests/tidewater/operating/standby.rs`.
