# A dead-man's switch forgot the time that an outage missed

**Found by:** an independent test of the core.

**How it showed:** After two power cuts that each cost the venue's clocks 2 hours, a bid filled under a switch of 3.

**Cause:** Missed time fired the switches that it covered, and left the others as they were.

**Fix:** From version 5 it is taken off every switch, of an account or a group, that ran through the outage. Under a second is ignored.

**Cost:** The block after an outage lists all switches, and the one that times it moves them. At first the time was [not given back](switch-fires-early-once-clocks-are-set-right.md) if the venue's clocks were set right later.

**Test:** `a_switch_counts_once_all_the_time_that_the_clocks_lost`.
