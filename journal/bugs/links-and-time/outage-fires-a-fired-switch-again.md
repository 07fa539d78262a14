# An outage fires a fired switch again

**Found by:** an independent test of cancels in overload.

**How it showed:** After a power cut 30 s into the 60 s in which a fired switch refuses orders, an order was still `invalid` at 72 s.

**Cause:** `run_out_switches_until` and `run_out_group_switches` took a fired switch's queue entry for an armed one.

**Fix:** They take only the entries whose time is the switch's own.

**Cost:** None.

**Test:** `a_power_cut_does_not_fire_a_fired_switch_again`.
