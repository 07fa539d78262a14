# A huge transfer is credited in part

**Found by** [an independent check](../../breaking-the-vault.md), and listed as a known issue. What one transfer has beyond 1.8 × 10¹³ units is not reported.

**Cause.** A ledger counts millionths in 64 bits. Signers cut a transfer to that, and the gate did the same to the deposits that it parks together.

**Fix.** Signers split the whole transfer into items, which the gate parks. Items are in the digest, so that starts at the file's `whole_since`, which `vault create` sets and operators add to an older file.
From version 7, what is parked together is worked out from the gate's wide total after each assignment. `vault create` and `vault apply` also refuse a token whose supply is over 10¹³ units, and name the `decimals` that it needs.

The refusal alone was the first fix. It missed a supply that grows, and every vault of 0.5.0.

**What is left.** Some limit must stay. An item holds 10¹² units and a token can have 10⁷⁷, so one transfer could need more reports than would ever end, and stop every later deposit.
A block gets 20,000 items for its excess, which is 2,000 times the greatest supply that is accepted. More than that stays in the reserve, from where operators can return it after their notice.

**Test.** `a_transfer_is_parked_whole_although_the_supply_has_outgrown_the_ledger`, `deposits_that_are_parked_together_lose_nothing_past_what_an_amount_counts` and `a_token_with_more_units_than_a_ledger_can_count_is_refused`.
`a_transfer_of_thousands_of_times_the_greatest_supply_is_reported_whole` is expected to fail.
