# A half-filled disk counted as intact

**Found by** an independent tester of the operators' tools, script `half-filled-disk-counts-as-intact`.

**How it showed.** Two replicas with empty disks were catching up when the only other holder of 20 confirmed mints lost its disk. The ledger went on without
the mints, and noticed nothing.

**Cause.** An empty disk counted as lost only while it held nothing. It got no note of loss, so its first snapshot made it look whole.

**Fix.** An empty disk writes `lost-data` when it takes a floor in a ledger that has run. So does a folder that starts sound and is then fenced as old.
One that starts in doubt [needed a fix of its own](fenced-old-folder-counts-as-intact.md).

**Cost.** One synced file at a rejoin. Three such replicas now wait for an operator, as three empty ones do.

**What failed on the way.** Nothing.

**Test.** `an_empty_disk_counts_as_lost_until_it_has_caught_up` in the consensus crate.
