# A repair buys held units after a further hold

**Found by:** an independent test of the operators' tools.

**How it showed:** A collateral ledger was restored from between two holds. The owner got 295.4 FERRO and $7,322 in place of 368.62 FERRO.

**Cause:** Probably `undelivered_returns` passes over an owner whose seized total differs too.

**Fix:** [Overtime](../../overtime.md) holds no units, except after a doubt that outlasts it. The repair itself is unchanged.

**Test:** `a_ledger_that_is_restored_between_two_reported_falls_buys_no_units`.
