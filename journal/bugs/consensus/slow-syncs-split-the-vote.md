# On slow disks, a round of voting was given up before it could end

**Found by** rerunning `reports/slow-syncs-depose-each-new-leader` after its first fix. It failed three runs in four.

**How it showed.** With syncs of 0.5 s, a leader's crash cost three to nine terms, and up to 16 s without a receipt.

**Cause.** A round takes three syncs in a row, and began with a wait of one or two `--silence`. So voters and the candidate itself stood again before it ended.
A winner also gave its first answers a fixed 2 s, which three syncs of 0.7 s use up. And it resigned at its first block, which Raft refused because those answers were over a second old. Raft then also sent nothing for 2 s.

**Fix.** Each replica times its writes to the log. A round, a handover and a winner's wait for its first answers get four of those more.
A leader offers a refused block again until the next heartbeats have been answered, and Raft's quiet periods are off.

**Cost.** A round that does split takes that much longer. After a stall of the disk, that is up to 12 s, until the next write.

**What failed on the way.** Adding the time only for voters would let a candidate that cannot hear them stand first for ever.

**Test.** `on_slow_disks_a_crash_or_a_handover_costs_one_election`, in the consensus crate.
