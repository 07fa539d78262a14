# A link's old lanes could pass for the repaired ones

**Found by.** Reading, and then a test of the leader's checks.

**How it showed.** A collateral ledger runs its half with the very next epoch. The venue repairs another link first, which hands this one over to that epoch and the same keys. The ledger then took the venue's old lanes for the new, and would have run their messages again.

**Cause.** Only the command line checked for the clash. A receiver ignored the `lane_epoch` of a checkpoint.

**Fix.** A leader refuses lanes from before its own repair as `wrong_epoch`. The venue's half is still refused, so the parties plan again. `plan-repair` leaves 100 epochs free, so only an old or hand-written plan meets this.

**Cost.** None.

**Test.** `old_lanes_that_another_links_repair_hands_over_are_refused`.
