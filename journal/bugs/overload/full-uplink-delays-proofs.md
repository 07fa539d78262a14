# Proofs waited behind a full uplink

**Found by** a stress test that capped the leader's outgoing traffic.

**How it showed.** At 70% of the bandwidth that it needed, 70 of 77 proofs took over 2 s, and all orders were refused for stale links or prices. On 100 Mbit/s, one key's long commands made others wait 1.2 s.

**Cause.** The governor counted only time on the thread of execution, and a slow commit widened its window. Up to 8 MiB then queued in the network, where nothing can overtake it.

**Fix.** A second window holds the uncommitted bytes to what has lately committed. Prices and proofs do not wait for it.

**Not chosen.** The delivery rate times the least recent commit time. On a link that stays full, that least time is the queue's own, so the window would grow at each renewal. Only a commit that met no queue is timed instead.

**What failed on the way.** A window that also shrank in quiet times made every burst start slowly, and cost orders a point of their share in a crash.

**Test.** `long_commands_that_would_fill_any_uplink_hold_up_nobody_and_move_no_leader`, in the replica crate.

## Compression misled the window

That test failed in 1 to 3 runs of 20, with waits of 351 to 411 ms against its 350. The window counted plain bytes, but version 6 compresses blocks, and the test's copies of one command shrink to one.
So a block of 196 kB took no longer to send than one of 39. A run of large blocks widened the window to 2.4 MB, and the small ones that followed then queued. Any key could do that.

The window now counts each block as it is sent, and the test is unchanged. These are the longest waits of runs with seeded schedulers:

| Uplink | Runs | Before, ms | After, ms | Limit, ms |
| --- | --- | --- | --- | --- |
| 100 Mbit/s | 24 | 223 to 320 | 228 to 255 | 350 |
| 20 Mbit/s | 12 | 540 to 697 | 572 to 608 | 1,000 |
