# Followers with hung disks looked healthy

**Found by** an independent check of the operators' tools, as `hung-followers-look-healthy`.

**How it showed.** With two followers' disks hung, `status` said 5 of 5, `doctor` found nothing, no alert fired, and `may-stop` allowed a third replica to be stopped.

**Cause.** Every check went by the last block executed. A follower executes what the others have committed, whether or not its own disk has synced it.

**Fix.** The store knows how long its oldest write has waited. Past 2 s the replica says so in its status, in `/readyz` and in the metric `disk_stalled`.
`status`, `doctor`, `may-stop` and the alerts then leave it out of the count. `status` also names a replica that lags, as `doctor` does.

**Cost.** None.

**What failed on the way.** A new field in the status would have broken released clients, so the replica names itself in `waiting_for`.

**Test.** `a_follower_says_when_its_disk_has_stalled` in the replica crate, the doctor's table of findings, and deploy/alerts.test.yml.
