# A deposit that had been credited was parked after a restore

**Found by:** an independent test of restores.

**How it showed:** One owner released and redeemed, which made room under the allowance for another's deposit. When the log was read again, that deposit was parked, and its payment became a shortfall.

**Cause:** The first owner's revived lien counted in the supply until the repair.

**Fix:** From version 7, the allowance leaves out the units that debtors hold, up to their debts. Leaving out whole debts would let signers mint past the allowance, by inventing a payment.

**Test:** `units_that_a_debt_will_burn_leave_room_for_deposits_and_an_invented_debt_leaves_none`.
