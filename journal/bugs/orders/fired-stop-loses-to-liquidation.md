# A fired stop behind a spared maker loses to liquidation

**Found by:** an independent test of the core. 0.3.0 has it too.

**How it showed:** The bidder's relay paused for 4 s while the mark passed a stop and reached a breach. The trader paid $939.90 in fees, and not $42.30.

**Cause:** Both the stop and the forced close wait for that maker. Liquidation runs before stops are tried again.

**Fix:** From version 6, [an account's due stops are tried before each forced close](../../stops-and-liquidation.md). An earlier attempt at that failed, probably because the first turn cancelled the stop, and a retry was due only after 100 ms. The fault also needed no stale link: one report that passed both the stop and the breach cost the same fee.

**Test:** `a_liquidation_waits_with_a_stop_for_a_spared_maker`, `one_jump_past_a_stop_and_a_breach_fills_the_stop`.
