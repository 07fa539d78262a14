# Funding that waited for a price was paid on the old one

**Found by:** an independent test of losses and funding.

**How it showed:** A market was halted at 200 over a settlement, reopened at 110, and paid on 200.

**Cause:** The payment went by the anchor, which is the old mark until the block's sweep.

**Fix:** From version 5 it goes by the mark, in the audit too. It is limited to half the anchor, which it moves and which must stay positive.

**Cost:** None.

**Test:** `funding_that_waited_for_a_price_is_paid_on_that_price`.
