# Orders on a narrow path shut out cancels

**Found by:** an independent test of overload.

**How it showed:** With 30 Mbit/s of orders for a gateway's path of 4, 81 of a quiet trader's 93 cancels never ran.

**Cause:** A connection's queue had no bound, and kept commands that had expired.

**Fix:** An order that has waited there for 1 s is shed.

**Cost:** A reading of the clock for each trade. The Rust client sheds its own orders likewise when it talks to a leader.

**Test:** `orders_on_a_narrow_path_shut_out_no_cancel_and_no_quiet_trader`.

**Still open:** On real processes every cancel then ran, but after about 3 s, and only 4 of the trader's 53 orders did. The socket's own buffer is the likely cause.
