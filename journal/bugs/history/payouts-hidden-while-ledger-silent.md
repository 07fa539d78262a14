# A payout was not listed while its ledger was silent

**Found by:** the independent check of the clients, script `clients/small-wrong-answers`.

**How it showed:** `/collateral` gave `payouts: []` for a payout that had been issued.

**Cause:** Payouts were filtered by the silent ledger's cursor, and no cursor gave no payouts.

**Fix:** Without that cursor, all that the venue has not seen acknowledged are listed.

**Cost:** One that was paid just before the silence may be listed.

**What failed on the way:** Nothing.

**Test:** `a_payout_is_listed_while_its_ledger_is_silent`.
