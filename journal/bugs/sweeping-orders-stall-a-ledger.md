# One trader's sweeping orders stalled cancels and prices

**Found by.** The project's own overload simulations, as listed by the independent review of the journal.

**How it showed.** Orders that suddenly met ten makers each made blocks eleven times as long as the leader had planned.

**Cause.** Every order was assured ten makers, outside its account's limit for the block.

**Fix.** In part. Once an account's orders have met 1,000 such makers in a block, each is assured one. Many funded accounts together
can still do it, since a cost is known only after its block is cut. Restaging one account is still not split between blocks.

**Cost.** A very busy taker's orders can stop with `match_limit` after one maker.

**What failed on the way.** Nothing.

**Test.** `one_account_cannot_make_each_order_of_a_block_meet_ten_makers`.
