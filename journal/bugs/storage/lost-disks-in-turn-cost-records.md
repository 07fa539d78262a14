# Disks that were lost one after another cost records

**Found by** the simulator's seed 4100396, before 0.5.0.

**How it showed.** A block's three holders lost their disks in turn while no sound observer had it. The ledger went on, and the block had no record.

**Cause.** A replica that rejoins takes a snapshot, and never had the entries that its peers held for the observers.

**Fix.** It now fetches them backwards from its oldest entry, while no observer's report covers them.

**Still open.** It is sound before that ends, so disks that are lost faster can still cost records. Waiting for the copy would keep a voter out for as long as 100 GB take, for the sake of records. A restore's base is not fetched either.

**Test.** `replicas_that_lose_their_disks_in_turn_while_no_observer_runs_cost_no_record`. `disks_that_are_lost_faster_than_the_held_log_is_copied_cost_no_record` is expected to fail.
