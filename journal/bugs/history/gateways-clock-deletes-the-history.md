# A gateway's wrong clock deleted its history

**Found by** an independent test of clients and clocks.

**How it showed.** With `--history-keep 30days` and a wall clock 31 days ahead, one round of upkeep dropped every segment.

**Cause.** A segment's age was the machine's time less the ledgers' stamps.

**Fix.** Age counts from the earlier of the machine's time and the venue's last stored stamp.

**Cost.** Nothing grows older while the venue is down.

**Test.** `a_segment_is_dropped_only_once_both_clocks_say_that_it_is_old` in `crates/access/gateway/src/archive/upkeep.rs`.
