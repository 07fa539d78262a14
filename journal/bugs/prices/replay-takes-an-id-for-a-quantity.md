# A replay still mixed markets that were numbered under `coinmarketcap_id`

**Found by.** The independent check of the fixes to clients and tools, script `replay-refuses-exchanges-files-and-mixes-others`.

**How it showed.** Under `coinmarketcap_id`, `price_feed_id` or `basket_id`, two markets' prices were reported as one market's.

**Cause.** A gap in [the fix](replay-mixes-numbered-markets.md) for numbered markets. A heading named a quantity if any part of it did, such as `cap` or `ask`.

**Fix.** A heading that ends in `id`, but not in `bid`, names no quantity.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_file_that_names_two_markets_by_number_under_an_unknown_heading_is_refused`.
