# After a restore, `fills` listed too few

**Found by:** the independent check of the history, script `history/fills-empty-after-restore`.

**How it showed:** With 50 fills undone and 5 standing, it printed only its headings.

**Cause:** `fills` and `funding` dropped undone items after applying the limit.

**Fix:** They are dropped as the pages are read. `proof list` marks an undone receipt.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_history_and_feeds_go_on_by_themselves_after_the_venue_is_restored` in `tidewater`.
