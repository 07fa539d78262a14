# A test's bound on a block rounded a proof down

**Found by** CI, when a block of `every_class_keeps_its_share_in_a_crash_with_stops_a_backlog_settlement_and_floods` took 16.24 ms in simulated time.

**Cause.** A block takes 6 ms, and then its last proof whole. The test allowed 10 ms for that proof, whose 1,024 messages take 10.24. This block had 600 steps and such a proof.

**Fix.** The test computes the documented bound. That allows 0.24 ms more than before.
