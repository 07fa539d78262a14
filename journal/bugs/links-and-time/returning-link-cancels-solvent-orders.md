# A link's return cancelled solvent orders

**Found by.** The independent check of version 3's money rules.

**How it showed.** In the block in which a link became fresh, a winner with $7,956 lost a bid that needed $850, as
`margin_short`.

**Cause.** A funding sample cut cash by the last block's deficit, and looked for the cause among this block's links.

**Fix.** The deficit is worked out again before a sample.

**Cost.** One more sum over the assets every five seconds.

**What failed on the way.** Nothing.

**Test.** `a_sample_in_the_block_of_a_links_return_cancels_no_order_that_rests_on_cash`.
