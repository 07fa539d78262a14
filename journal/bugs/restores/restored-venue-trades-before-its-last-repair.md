# A restored venue traded before its last repair

**Found by:** an independent test of the operators' tools.

**How it showed:** A trader had moved her collateral to a ledger that the backup lacked. She was liquidated just after the first repair, and lost $1,099. Another opened 0.25 BTC on $2,900 that had been paid out there. The runbook's suspension of links, to price a lost asset, also led to a liquidation. 0.3.0 has both liquidations.

**Cause:** The hold counted only links that existed and were not suspended. A forgotten ledger held up only withdrawals.

**Fix:** From version 6, a restored ledger is [closed until it is reopened](../../closed-until-reopened.md), and a closed venue takes an asset's first price.

**Test:** `nothing_fills_before_a_forgotten_ledger_is_added_again`, and on real processes `a_venue_restored_from_before_a_ledger_joined_gets_its_liens_and_seizures_back`.
