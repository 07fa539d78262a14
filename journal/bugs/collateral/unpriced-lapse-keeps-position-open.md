# A lapsed claim without a price kept positions open

**Found by.** The independent check of the money rules, script `money/expired-lien-keeps-position-open`, and scripts
`links/unpriced-lapse-never-closes` and `links/retired-asset-stops-liquidation`.

**How it showed.** A position of $80,000 stayed open after its only lien had gone home.

**Cause.** The benefit of the doubt was the whole last value of every claim in doubt, lapsed or not, with no haircut.

**Fix.** The benefit covers only credit that counts: live or excused claims, less the haircut. Whether a price is in
doubt is a flag of its own. The wait for the book and the deposits use the same benefit.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_lapsed_claim_without_a_price_keeps_no_position_open`,
`an_unpriced_claim_that_gives_no_credit_holds_off_no_liquidation`.
