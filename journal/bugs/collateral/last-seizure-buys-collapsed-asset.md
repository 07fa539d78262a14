# The last seizure bought a collapsed asset at its old price

**Found by.** The independent check of version 3's money rules.

**How it showed.** With SALT suspect at $0.05, a newcomer locked $900 of it beside healthy collateral, let its liens
lapse, and took $5,265 from the fund.

**Cause.** The margin to keep was worked out at the reported price, and paid from any half-way claim at the accepted
one. The cash then let the healthy lien be dropped.

**Fix.** A claim in doubt pays last, only what the other claims could not, and no margin unless used credit has lapsed.

**Cost.** A position that rested on the asset before it collapsed can still have its margin bought at the old price, if
operators leave the price suspect for half a window.

**What failed on the way.** Paying at the reported price was worked through and dropped: reporters who share a wrong
unit would take a whole claim for nearly nothing. Capping the payment at the used units fails because lowering the
margin to free marks them unused.

**Test.** `a_collapsed_claim_pays_no_margin_that_a_healthy_lapsed_claim_can`,
`a_collapsed_claim_that_was_never_used_is_not_bought_at_its_old_price`.
