# A retirement pays debts from the collateral that replaced the retired one

**Found by:** an independent test of retirements, script `changes/retirement-seizes-the-replacement-collateral`.

**How it showed:** A trader with a loss of $4,000 locked SALT for her whole initial margin. Retiring FERRO's ledger seized SALT and no FERRO, and closed 0.387 of her 1 BTC.

**Cause:** A retired ledger's bound is past every expiry, so `priority` in `collateral/seizure.rs` ranks its liens last, as ones that may have expired.

**Fix:** From version 5, while a retired ledger's link is not dark, its claims that are not sealed pay first, and their cash holds off closes and bankruptcy. Such a claim has only just lapsed, so the seal tells what the true bound would.
A link on which seizures are withheld goes stale, and the cash then stops counting. A new order alone would have closed the position before the seizure was confirmed.

**Cost:** Views and proofs leave that cash out of equity until it is confirmed, so a `breach` event can come with no close. If the link goes dark within that round trip, the position is closed as if the debt were unpaid.

**Test:** `a_retirement_pays_debts_from_the_retired_collateral_and_not_its_replacement` and `cash_from_a_retired_ledger_backs_a_position_only_while_that_ledger_answers`, in the audit's `membership.rs`.
