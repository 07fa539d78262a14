# `restore` refused a backup that could do no harm

**Found by** the independent check's year of random procedures, `operators/tools/year.py`, seed 1.

**How it showed.** A ledger had been restored to before a backup. When it later lost four disks, `restore` refused that backup, though any age should do.

**Cause.** It refused every backup from a restore that the survivors had not seen, even if they had been through a later one, so that their log was the best.

**Fix.** It refuses only if the survivor's terms have not skipped past the backup's.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_backup_of_a_history_that_the_survivors_gave_up_yields_to_them` in crates/tidewater, and
`a_backup_from_another_restore_is_refused_unless_the_survivors_terms_are_past_it` in the operations crate.
