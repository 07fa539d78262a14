# After its followers were paused, a ledger could have no leader for 12 s more

**Found by** running the drills again and again on a busy machine.

**How it showed.** `drills/short-fuse.toml` missed seizures in one run of ten, because a ledger came back 12 s after its stall had ended.
With stalls of 4 s under load, about one in ten was followed by that wait.

**Cause.** A follower that was paused during a write took the pause for the time of a sync, and so allowed 12 s for each round of voting.
The leader had stepped down meanwhile. Its handover arrived after the pause, the successor did not win, and the others waited that long for it.

**Fix.** A replica notices that it was paused when its election timer is late by more than `--silence`. That time comes off the write's.

**Cost.** On slow disks, the first round after a pause may be given too little time. A disk that really stalls still costs up to 12 s, until the next write.

**What failed on the way.** Ignoring every long write would elect nobody on disks that are always that slow. Taking the shorter of the last two
would split the first vote after the disks turn slow. Neither was built.

**Test.** `a_pause_during_a_write_is_not_taken_for_a_slow_disk`. On real processes, none of 176 stalls of 4 s was followed by the wait.
