# With a long `stale_after`, a feed left a cut-off gateway too late to resume

**Found by:** an independent tester of this round's fixes, with `feed-fails-over-too-late`.

**How it showed:** With 8 s, ten feeds gave ten snapshots and none of their fills.

**Cause:** A gateway waited `stale_after` and 3 s more, and replicas replay 10 s.

**Fix:** For feeds, `stale_after` counts as at most 2 s or four paces. With a pace of over about a second, a reader still gets a snapshot.

**Cost:** Such a deployment's feeds end sooner in a stall.

**What failed on the way:** Nothing.

**Test:** `a_long_stale_after_does_not_keep_a_silent_feed_past_the_replay`.
