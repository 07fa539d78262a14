# On slow disks, a restart of all five takes several elections (open)

**Found by** a run on an overloaded machine, and then in simulation.

**How it showed.** The venue was not healthy after 60 s. In simulation, a leader takes 19 s and five terms with syncs of 1 s, and up to 56 s with syncs of 3 s. All 40 runs elected one. It costs only time.

**Cause.** A replica allows for slow disks by the time of its last write, and after a start it has timed none. That is only part of the cause, and the rest was not traced.

**Fix.** None.

**Cost.** None.

**What failed on the way.** Timing one write before Raft starts was built. Over eight seeds each, the mean fell from 19 to 14 s with syncs of 1 s, but rose from 21 to 22 s with syncs of up to 2.5 s at random, and the worst run took 64 s. It also adds a sync to every start, so it was dropped.

**Test.** `on_slow_disks_a_restart_of_all_five_costs_at_most_two_elections` is expected to fail.
