# After an upgrade, drops relied on a linked bare mount point

**Found by** an independent test of the history.

**How it showed.** The disk behind `segments` of a backup from 0.3.0 was away at the first upgraded start. Segments were dropped against copies on the mount point.

**Cause.** An old backup was trusted for its catalog alone.

**Fix.** One that lists segments and has none of them is marked as unconfirmed.

**Cost.** It needs `history backup --replace-lost` once its disk is back.

**Test.** `an_old_backup_with_none_of_its_segments_is_not_relied_on_until_it_is_confirmed` in `crates/access/history/tests/history`.
