# A restore to before the first block was no outage

**Found by** the simulator, seed 4201980 at `80a5ce8d`.

**How it showed.** The audit reported `bad_price`: a report from before an outage was accepted.

**Cause.** Version 6 takes a ledger's first block to follow no outage. The venue had been restored from a backup that held no block, so it took a report that echoed a lost one.

**Fix.** That exception no longer covers a restore.

**Test.** `a_backup_from_before_the_first_block_takes_no_report_from_before_its_restore`.
