# Three replaced replicas keep an empty one waiting

**Found by** the simulator, seed 56325 at `4d219888`. It has not been shown on real processes.

**How it showed.** All of a ledger's seats had been replaced, and one replica lost its disk and started with an old deployment file. It stayed in doubt, while the other four served. Nothing was lost.

**Cause.** Three replaced replicas still ran, in doubt and unaware that they had been replaced. They answered the empty one, which takes three peers' word before a linked ledger's notices, and so never asked for those.

**Fix.** A replica with no state asks for notices after 2 s without a leader, however many peers answer it. One that has a state still prefers three peers' word, since its snapshot may name only retired keys.

**Test.** `an_empty_founder_gets_past_three_replaced_replicas_that_still_run`, in the replica crate. The seed passed with this change alone.
