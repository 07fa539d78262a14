# A lapse of $1 made a free liquidation cost $800

**Found by.** The independent check of special states that meet, script `money2/dollar-lapse-costs-whole-fee`.

**How it showed.** The whole position closed off the book, with the lapse's fee.

**Cause.** Any lapsed claim made a liquidation a lapse's.

**Fix.** It is a lapse's only if the used credit that lapsed would have kept the account sound.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_dollar_that_lapses_adds_no_fee_to_a_free_liquidation`.
