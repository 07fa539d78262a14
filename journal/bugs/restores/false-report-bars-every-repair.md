# One false report barred every repair

**Found by:** a review of the gate, and then an independent test of restores.

**How it showed:** During a recovery, a signer reported a payment with the number of another ledger's asset. The venue refused every later statement.

**Cause:** The debt went into its owner's totals for good, in an asset that the venue could never list for that ledger.

**Fix:** From version 7 such a payment is an unknown one, and nobody's debt.

**Test:** `a_payment_of_another_ledgers_asset_is_in_no_statement`.
