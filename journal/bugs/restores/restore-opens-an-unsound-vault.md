# A restore made the signers open an unsound vault

**Found by:** an independent test of restores.

**How it showed:** A vault had never passed inspection, since its operators could pay themselves at once. After a restore of its ledger the signers credited 5,000, and the operators took the tokens.

**Cause:** The inspection was skipped during any recovery, so that a backup from before the opening would not be held up by a later change to the vault. The recovery then moved the cursor, which ends the inspection for good.

**Fix:** A recovery skips it only if the float has been used, since signers sign nothing before the opening. The ledger of an unopened vault can be [reopened without its gate](../../recovering-an-open-gate.md).

**What failed on the way:** Reporting such deposits with no account would change the items of past blocks, which are in the gate's digest.

**Test:** `a_restore_does_not_open_a_vault_early` and `a_vault_that_has_paid_recovers_from_before_its_opening_although_it_is_being_changed`.
