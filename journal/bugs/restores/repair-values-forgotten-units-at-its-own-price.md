# A repair values forgotten seizures and payouts at its own price

**Found by.** The design of the repair, and a reading of its rules.

**How it showed.** A debt was paid at a price of 1.60 and the venue was restored. The repair came at 1.50, and part of the debt was back. If the forgotten seizure had held units, their owner got cash for them.

**Cause.** Link messages and totals carry only units. The price, and which units were held, were in the lost blocks alone.

**Fix.** Open, and nothing was built. With today's messages a restored venue cannot do better, since seizures of the same units at two prices give the same backup and statement.
`Seize`, `Payout` and `StatedTotals` would need variants with values. Released clients decode the first two in receipts. When it is the collateral ledger that forgot, the venue could keep each owner's recent values instead, but a backup may be of any age.

[Overtime](../../overtime.md) ends the case of held units, except after a doubt that outlasts it.

**Test.** `held_units_whose_whole_seizure_the_venue_forgot_are_not_bought`. Expected to fail: `a_move_in_price_after_a_forgotten_seizure_costs_its_owner_nothing` and
`units_that_are_held_at_a_liens_end_are_not_bought_if_the_venue_forgets_their_seizure`.
