# A funding sample cancelled a maker whose top-up was in its block

**Found by.** An independent check of the money rules, by reading. A test then showed it.

**How it showed.** A maker's collateral fell in the block that brought its top-up, and its bid was cancelled as short of margin.

**Cause.** Samples are taken after a block's prices and before its proven messages, and cancel the orders that could not fill.

**Fix.** A sample passes over such an order if the block has a lock, top-up or extension for its owner.

**Cost.** That sample leaves the order out.

**What failed on the way.** Nothing.

**Test.** `a_funding_sample_cancels_no_maker_whose_top_up_is_in_its_block`.
