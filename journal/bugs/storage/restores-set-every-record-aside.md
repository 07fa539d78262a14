# A restart after a restore, or a second restore, set every record aside

**Found by** the simulator's seed 4300054, and then two independent tests on real processes, in 0.5.0.

**How it showed.** An observer was killed before its new copy was complete, or followed a restore from an old backup and then one from a newer. It renamed all its records.

**Cause.** Loading a state judged the whole shelf by its newest record. But the state may be the outdated one, and two histories share their start.

**Fix.** The records note the restores that they have followed. Only a block that follows a further restore, or the running ledger, changes that. Records that a restore gave up are set aside, and taken back if another returns to them.

**Test.** `a_restart_at_any_moment_after_a_restore_costs_only_the_blocks_that_it_gave_up` and `a_second_restore_from_a_newer_backup_brings_back_the_records_that_the_first_set_aside`.
