# A restart costs a resumed feed its updates

**Found by:** an independent check of recorded requests.

**How it showed:** A reader was away for 4 s while the replicas restarted, and got a snapshot in place of its events.

**Cause:** A replica replays nothing from before the snapshot that it loaded, though its records go further back.

**Fix:** None yet.

**Test:** `a_feed_resumes_from_just_before_the_snapshot_that_its_replica_loaded`, which is expected to fail.
