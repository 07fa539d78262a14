# A very slow leader kept its place

**Found by** reading the watchdog.

**How it showed.** In a test, a leader whose every job took 400 ms led for as long as the test ran, with four healthy followers.

**Cause.** Only execution that stood still counted, and each block that it finished began the count again.

**Fix.** It also counts while the leader has yet to execute what was committed a round ago, and a follower has executed that.

**Cost.** None when all five are alike. A leader that is slower than its followers, but under a quarter of a second behind, still stays.

**What failed on the way.** Nothing.

**Test.** `a_leader_that_is_slow_but_never_stands_still_is_replaced` and `five_replicas_that_are_all_as_slow_keep_their_leader`, in the replica crate.
