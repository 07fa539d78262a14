# Replacing a reporter cost makers their orders

**Found by.** The independent check of recorded requests, script `new-reporter-wipes-the-book`.

**How it showed.** Operators replaced one of three reporters. Before a collateral price was reported again, one small order cancelled all of a solvent maker's bids. Home releases were refused.

**Cause.** A change of reporters drops every report, as an outage does. Only an outage then awaited the prices.

**Fix.** Both go through one function, which awaits them.

**Cost.** Orders that meet such a maker are refused until its price comes, for at most `price_age_max`.

**What failed on the way.** Keeping the reports of those who stay was dropped on paper. It does nothing when most are replaced.

**Test.** `a_change_of_reporters_costs_no_order_or_home_release_while_their_prices_are_on_the_way`.
