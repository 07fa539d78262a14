# Collateral with no price let a healthy lien expire behind a position

**Found by.** The independent check of version 3's money rules.

**How it showed.** A trader locked an asset with no price, opened $75,000 on a short healthy lien, and let that go home.
$5,550 was never paid.

**Cause.** The last seizure counted a claim with an `old` price at its last price, so it found no margin to keep.

**Fix.** When a claim with a sure price pays, the others count at their worse values.

**Cost.** A lapsed claim can be turned into cash, with the conversion fee, while another asset's price is merely late.

**What failed on the way.** Nothing.

**Test.** `a_claim_with_no_price_does_not_let_a_healthy_lien_expire_behind_a_position`.
