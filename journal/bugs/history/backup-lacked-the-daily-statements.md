# A history's backup lacked the daily statements of backing

**Found by** a newcomer who followed the runbook.

**How it showed.** After a restore, the earlier days' statements were gone, and the gateway filed a later one under the last day's name.

**Cause.** The gateway keeps them in the history's folder, but the backup knew only the live file and the segments.

**Fix.** A backup and a restore each copy the statements that their target lacks, and replace none.

**Test.** `the_daily_statements_of_backing_are_backed_up_and_restored`.
