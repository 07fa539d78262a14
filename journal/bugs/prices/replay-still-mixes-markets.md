# A replay still mixed markets under other headings

**Found by.** The independent attempt to break these fixes, script `replay-still-mixes-markets`.

**How it showed.** ETH's price became BTC's with columns such as `code` or `instrument_name`. A line of units also hid the headings.

**Cause.** The list of headings was short, and a symbol had to start with the market's name. Only the line just above the rows could be the
headings.

**Fix.** More headings count, and so does any symbol that contains the name. Any other column whose words change is taken for one of symbols too, unless
its heading or its words are plainly something else, such as `side` or `buy`. Headings are looked for further up.

**Cost.** A file of one market with some other column of changing words is refused, until that column is removed or called `note`.

**What failed on the way.** The first fix counted changing words only if the price leapt by half, so two markets of much the same price passed.

**Test.** `a_file_that_would_be_misread_is_refused`, `a_file_that_mixes_two_markets_of_much_the_same_price_is_refused` and `words_that_name_no_market_may_change`.
