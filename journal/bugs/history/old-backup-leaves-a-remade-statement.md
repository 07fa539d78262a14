# A restore from a backup of 0.3.0 kept a remade daily statement

**Found by** an independent test of the history.

**How it showed.** The restore succeeded, and the gateway kept the day's second statement.

**Cause.** Only a statement with a checksum replaced another, and 0.3.0 wrote none.

**Fix.** At first, one with no checksum replaced one that had a checksum, which failed if neither had one. Now [the earlier stamp](second-backup-replaces-a-first-statement.md) decides.

**Cost.** Damage to a statement with no checksum is seen only if it no longer decodes. So a damaged one may replace a sound later one, which is kept beside it.

**Test.** `an_old_backups_daily_statement_replaces_one_that_was_made_again` and `an_old_backups_daily_statement_replaces_one_that_an_old_gateway_made_again` in `crates/access/history/tests/history`.
