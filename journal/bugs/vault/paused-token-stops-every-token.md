# A paused token stopped every token for good

**Found by** an independent test of the vault. One token was paused for 20 blocks, and failed by an invalid opcode, or in `balanceOf`. The gate stayed at that block.

**Cause.** Only a revert counted as a failed call, and a report needed every token's balances at its own block.

**Fix.** Each of the EVM's halts is a failed call, and a token that fails to give a balance counts as none. A deposit in such a block is parked at its logged amount, since zero would lose it. If a node refuses one token in other words, the report leaves that token's reserve as it was and makes none of it payable.

**What is left.** A deposit in a block whose balances a node refuses in unknown words still stops that signer, since a guess would enter the digest.

**Test.** `a_token_that_is_paused_or_short_stops_only_itself`, `a_deposit_whose_token_hides_its_balances_is_parked`, `a_token_that_a_node_refuses_to_read_stops_only_itself` and `only_a_halt_counts_as_a_contracts_answer`.
