# A former folder counted as intact

**Found by** an independent tester of the core's fixes, script `fenced-old-folder-counts-as-intact`.

**How it showed.** Two replicas went back to former folders and a third lost its disk. The ledger went on without writes that only those three had held.

**Cause.** A former folder starts in doubt and begins a new incarnation, which replaces the one that its peers knew. Nothing was left to show that the seat had run elsewhere.

**Fix.** Once an incarnation has a floor, and before it acknowledges anything, its folder and three peers record that it is *admitted*. Greetings carry
each seat's latest admitted incarnation. A folder whose own is earlier counts as lost until it has caught up. Between its two rounds of reports, a
replica passes on what the first has taught it, so one peer's knowledge is enough.

**Cost.** A rejoin takes one more round trip, and two more syncs on each replica. Three folders that were copied from another seat without `operator backup`
now wait for an override. A folder that was left before the upgrade to version 3 is recognised only once its seat has rejoined since.

**What failed on the way.** Counting every superseded folder as lost was rejected on reading: a power cut during a rejoin would then need an operator.

**Test.** `a_former_folder_counts_as_lost_after_a_reboot` and `power_cuts_at_any_point_of_a_cold_start_lose_no_disk` in the consensus crate.
