# On slow disks, one new leader after another was deposed

**Found by** an independent check of the replicas, as `slow-disks-depose-leader-after-leader`.

**How it showed.** With syncs of 0.7 s or more on all five, up to seven healthy winners in a row gave up their place. No block committed for 28 to 54 s, where an election takes 8 to 11.

**Cause.** A winner can execute nothing until its first entry commits, which took over 2 s. If a follower had heard of one more commit from the last leader, the watchdog took the winner's execution to be stuck.

**Fix.** A follower shows that the leader's execution is at fault only once it has taken an entry of the leader's own term.

**Cost.** None.

**Test.** `a_winner_whose_first_entry_waits_for_slow_disks_is_not_deposed_for_its_execution`, in the replica crate.
