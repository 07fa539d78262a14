# A sick leader let nobody rejoin

**Found by** the independent check of the watchdog, scripts `hung-leader-lets-nobody-rejoin` and `undialled-leader-lets-nobody-rejoin`.

**How it showed.** A quiet leader's disk hung, or its peer port took no new connections. Blocks went on, but each follower that rebooted stayed in doubt, until too few were left and the ledger stopped.

**Cause.** A floor needs the leader's disk and a new connection to it, and the watchdog did not count giving one as a leader's work.

**Fix.** A replica that lacks only its floor says so when the leader asks how it is, and the leader steps down if that lasts 4 s.

**Cost.** A rejoining replica that cannot dial the leader, for a fault of its own, costs a handover.

**What failed on the way.** Nothing.

**Test.** `a_leader_whose_disk_hangs_makes_way_when_a_follower_must_rejoin` and `a_leader_that_takes_no_new_connections_makes_way_when_a_follower_must_rejoin`, in the replica crate.
