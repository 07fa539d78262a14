# A restored venue trades before its last repair

**Found by:** an independent test of the operators' tools.

**How it showed:** A trader had moved her collateral to a ledger that the backup lacked. She was liquidated just after the first repair, and lost $1,099. Another opened 0.25 BTC on $2,900 that had been paid out there. The runbook's suspension of links, to price a lost asset, also led to a liquidation. 0.3.0 has both liquidations.

**Cause:** The hold counts only links that exist and are not suspended. A forgotten ledger holds up only withdrawals.

**Fix:** None was tried. The pause could last while any ledger's statement is awaited, if a paused venue took a first price and operators could still go on without a ledger.

**Test:** `nothing_fills_before_a_forgotten_ledger_is_added_again` is expected to fail.
