# A second restore paid the same units twice

**Found by:** an independent test of restores.

**How it showed:** A redemption waited. A restore gave its units back, and their owner redeemed them again. A second restore, from the newer copy, had both the first redemption and the debt for the second. The pool paid the debt, and the gate paid the redemption: 2,000 for a deposit of 1,000.

**Cause:** `settle_debts` looked at free units, liens and the pool, and never at the redemptions that wait.

**Fix:** From version 7 a debt refunds and burns its family's waiting redemptions, before any lien or the pool pays. Under any version, `restore` now refuses that second backup until the debt is accepted.

**Test:** `a_second_restore_does_not_pay_the_same_units_twice`, `a_debt_takes_back_no_more_of_its_familys_redemptions_than_it_needs`, and the audit's search in `gate_restores.rs`.
