# A rescue that seemed to have expired cost its owner the liquidation fee

**Found by.** The independent check of the core, script `rescue-that-seems-expired-costs-a-fee`.

**How it showed.** A lock had saved a trader from a breach. After a long stop its link was late, and the trader was liquidated for $188, where no fee is promised.

**Cause.** That lock was never used for new risk, so the close was an ordinary liquidation. Only a lapse's fee was waived for a dark link.

**Fix.** A liquidation pays no fee if the claims that have lapsed on dark links would end the breach.

**Cost.** The fund loses those fees.

**What failed on the way.** Nothing.

**Test.** `a_liquidation_for_want_of_a_rescue_on_a_dark_link_pays_no_fee`.
