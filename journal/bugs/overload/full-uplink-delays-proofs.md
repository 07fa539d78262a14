# Proofs waited behind a full uplink

**Found by** a stress test that capped the leader's outgoing traffic.

**How it showed.** At 70% of the bandwidth that it needed, 70 of 77 proofs took over 2 s, and all orders were refused for stale links or prices. On 100 Mbit/s, one key's long commands made others wait 1.2 s.

**Cause.** The governor counted only time on the thread of execution, and a slow commit widened its window. Up to 8 MiB then queued in the network, where nothing can overtake it.

**Fix.** A second window holds the uncommitted bytes to what has lately committed. Prices and proofs do not wait for it.

**Not chosen.** The delivery rate times the least recent commit time. On a link that stays full, that least time is the queue's own, so the window would grow at each renewal. Only a commit that met no queue is timed instead.

**What failed on the way.** A window that also shrank in quiet times made every burst start slowly, and cost orders a point of their share in a crash.

**Test.** `long_commands_that_would_fill_any_uplink_hold_up_nobody_and_move_no_leader`, in the replica crate.
