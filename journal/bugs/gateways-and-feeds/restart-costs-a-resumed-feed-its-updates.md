# A restart costs a resumed feed its updates

**Found by:** an independent check of recorded requests.

**How it showed:** A reader was away for 4 s while the replicas restarted, and got a snapshot in place of its events.

**Cause:** A replica replays nothing from before the snapshot that it loaded, though its records go further back.

**Fix:** While the loaded state is young, a replica looks up such a position in its records. If the next block there is young too, it replays from the records.

**Cost:** A binary search of the records for each batch of such feeds. A replica that took a peer's snapshot lacks those records, and still gives a snapshot.

**Test:** `a_feed_resumes_from_just_before_the_snapshot_that_its_replica_loaded`.
