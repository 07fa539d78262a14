# A repair valued units at the backup's price

**Found by.** An independent test of repairs.

**How it showed.** FERRO rose from 100 to 150 after a backup of the venue. After the restore and the repair, a loser who had paid in full owed $3,353 again, and the winner had $3,134 more.
A second test showed the same with a suspect fall, and with no report since the restore.

**Cause.** The venue took the lower of the backup's price and the one accepted since. If it had heard no report, it took the backup's.

**Fix.** From version 5 it takes the accepted price, and refuses the statement while that is suspect or has not been reported since the restore. `evidence` and `plan-repair` ask the venue for the same prices, and under an earlier version refuse any price in doubt.
Requiring a recent report was tried on paper: a restart just before the statement would then cost ten new keys.

**Cost.** A restored venue needs its reporters before a repair that moves cash. It stores the assets that are still unreported. A move in price between a seizure and the repair still falls on the owner.

**Test.** The venue's `repair/values.rs`, and `a_correction_at_the_backups_price_is_caught` in the audit.
