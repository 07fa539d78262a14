# A lock that never gave credit closed positions

**Found by.** The independent check of the money rules, script `money/late-lock-closes-positions`, and script
`links/lapse-on-arrival`.

**How it showed.** A rescue that arrived lapsed cost its owner 92 SOL and the fee.

**Cause.** The margin to free was the credit that a claim would give, and not the credit that had been used.

**Fix.** Each holding counts its unused units, which free nothing.

**Cost.** The state has a new field. It shares a flag's byte and is written only when it is not zero, so states of
version 2 keep their bytes.

**What failed on the way.** The trial rules counted unused credit in dollars, and a move in its price then closed
positions or excused a lapse.

**Test.** `a_lock_that_was_never_used_closes_nothing_whatever_its_price_does`,
`a_replacement_that_dips_in_price_does_not_excuse_the_lapse`,
`a_rescue_that_arrives_lapsed_does_not_end_the_wait_for_the_book`.
