# Three replaced replicas keep an empty one waiting (open)

**Found by** the simulator, seed 56325 at `4d219888`. It has not been shown on real processes.

**How it showed.** All of a ledger's seats had been replaced, and one replica lost its disk and started with an old deployment file. It stayed in doubt, while the other four served. Nothing was lost.

**Cause.** Three replaced replicas still ran, in doubt and unaware that they had been replaced. They answered the empty one, which takes three peers' word before a linked ledger's notices, and so never asked for those.

**Fix.** None was tried, since it was found too late. Peers that are themselves in doubt should probably not count. Meanwhile, stop the replaced replicas or give the empty one the current file.

**Test.** `an_empty_replica_with_an_old_file_gets_past_three_replaced_ones_that_still_run`, in the simulator's crate, is expected to fail.
