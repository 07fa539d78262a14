# A restore from a backup of 0.3.0 kept a remade daily statement

**Found by** an independent test of the history.

**How it showed.** The restore succeeded, and the gateway kept the day's second statement.

**Cause.** Only a statement with a checksum replaced another, and 0.3.0 wrote none.

**Fix.** One with no checksum replaces one that has a checksum, which a later release made.

**Cost.** Damage to such a backup's statement cannot be seen, so it may replace a sound one, which is kept beside it. If neither has a checksum, nothing shows which came first or is sound, and the gateway's stays.

**Test.** `an_old_backups_daily_statement_replaces_one_that_was_made_again` in `crates/access/history/tests/history`.
