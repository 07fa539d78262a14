# A replay still mixed markets under other headings

**Found by.** The independent attempt to break these fixes, script `replay-still-mixes-markets`.

**How it showed.** ETH's price became BTC's with columns such as `code` or `instrument_name`. A line of units also hid the headings.

**Cause.** The list of headings was short, and a symbol had to start with the market's name. Only the line just above the rows could be the
headings.

**Fix.** More headings count, and so do any symbol that contains the name, and a word that changes as the price leaps by half. Headings are
looked for further up.

**Cost.** Two markets of much the same price, under an unknown heading and with neither named as in `--market`, still pass.

**What failed on the way.** Nothing.

**Test.** `a_file_that_would_be_misread_is_refused`.

**Still open.** `a_file_that_mixes_two_markets_of_much_the_same_price_is_refused` is expected to fail.
