# A former folder counts as intact (open)

**Found by** an independent tester of the core's fixes, script `fenced-old-folder-counts-as-intact`.

**How it showed.** Two replicas went back to former folders and a third lost its disk. The ledger went on without writes that only those three had held.

**Cause.** A former folder starts in doubt, and begins a new incarnation without comparing its own with the one that its peers know.

**Fix.** None yet. Peers would have to record whether an incarnation ever got a floor, since one that did not has lost nothing.

**Cost.** None.

**What failed on the way.** Counting every superseded folder as lost was rejected on reading: a power cut during a rejoin would then need an operator. No other fix was tried.

**Test.** `a_former_folder_counts_as_lost_after_a_reboot` in the consensus crate, which is expected to fail.
