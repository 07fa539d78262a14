# An outage fires a fired switch again

**Found by:** an independent test of cancels in overload.

**How it showed:** After a power cut 30 s into the 60 s in which a fired switch refuses orders, an order was still `invalid` at 72 s.

**Cause:** By reading, `run_out_switches_until` and `run_out_group_switches` take a fired switch's queue entry for an armed one.

**Still open:** No fix has been tried, and it has no test. Setting the switch again, or turning it off, ends the refusals.
