# A huge transfer is credited in part

**Found by** [an independent check](../../breaking-the-vault.md), and listed as a known issue. What one transfer has beyond 1.8 × 10¹³ units is not reported.

**Cause.** A ledger counts millionths in 64 bits.

**Fix.** `vault create` and `vault apply` refuse a token whose supply is over 10¹³ units, and name the `decimals` that it needs. No transfer can then be too large.

Splitting a transfer into more items was considered and dropped. It changes the digest of past blocks, a block has room for 10¹⁷ units at most, and the gate adds all past its 1,000th parked deposit into one 64-bit amount, which loses the same excess.

**What is left.** The supply can outgrow the limit later, and a vault of 0.5.0 was never checked. `deposit` refuses such an amount, so it takes a transfer made by hand. The excess stays in the reserve, from where operators can return it after their notice.

**Test.** `a_token_with_more_units_than_a_ledger_can_count_is_refused`. `a_transfer_is_counted_whole_although_the_supply_has_outgrown_the_ledger` is expected to fail.
