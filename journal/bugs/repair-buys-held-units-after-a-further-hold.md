# A repair buys held units after a further hold

**Found by:** an independent test of the operators' tools.

**How it showed:** A collateral ledger was restored from between two holds. The owner got 295.4 FERRO and $7,322 in place of 368.62 FERRO.

**Cause:** Probably `undelivered_returns` passes over an owner whose seized total differs too.

**Fix:** None was tried.

**Test:** None.
