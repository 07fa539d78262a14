# A retirement pays debts from the collateral that replaced the retired one

**Found by:** an independent test of retirements, script `changes/retirement-seizes-the-replacement-collateral`.

**How it showed:** A trader with a loss of $4,000 locked SALT for her whole initial margin. Retiring FERRO's ledger seized SALT and no FERRO, and closed 0.387 of her 1 BTC.

**Cause:** A retired ledger's bound is past every expiry, so `priority` in `collateral/seizure.rs` ranks its liens last, as ones that may have expired.

**Fix:** Open, and none was tried. By reading, a new order alone is not enough: cash from such a lien is left out of equity until the seizure is confirmed, so the position would still be closed.
The venue, its certified valuation and the audit all need the link's true bound beside the retired one. Until then, traders should `pay-debt` from the retiring lien first.

**Test:** `a_retirement_pays_debts_from_the_retired_collateral_and_not_its_replacement` in the audit's `membership.rs`, which is expected to fail.
