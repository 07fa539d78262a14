# A replay mixed two markets that were only numbered

**Found by:** the work on [replay-still-mixes-markets](replay-still-mixes-markets.md).

**How it showed:** Under an unknown heading, with no time repeated, the prices of markets 1027 and 1839 were reported as one market's.

**Cause:** Such numbers were taken for a volume or a count of trades.

**Fix:** A column of changing whole numbers is refused, with a message that names it, unless its heading names a quantity. In bars with no headings, the numbers
after the prices are still volumes and counts, as exchanges write them.

**Cost:** A file of one market with such a column is refused until that is removed or called `note`.

**What failed on the way:** The independent attempt to break it found that exchanges' trade ids and data frames' row numbers were refused, and that `coinmarketcap_id`
passed as a quantity. A column that only counts up or down is now read, and a heading that ends in `id` names no quantity.

**Test:** `a_file_that_names_two_markets_by_number_under_an_unknown_heading_is_refused`.
