# A restore kept a remade daily statement in place of the day's first

**Found by** an independent test of the operator's tools.

**How it showed.** A gateway that was started before its restore made the day's statement again, and differed from its backup for good.

**Cause.** Of two sound copies that differed, neither was replaced.

**Fix.** A restore into a gateway's folder takes the backup's, and keeps the other as `DAY.backing.replaced-HASH`. A backup's sound copy is never replaced.

**Cost.** A backup's statement from 0.3.0 that has no checksum yet replaces no sound one.

**Test.** `a_restore_sets_a_remade_daily_statement_aside_and_no_backup_takes_it` in `crates/access/history/tests/history`.
