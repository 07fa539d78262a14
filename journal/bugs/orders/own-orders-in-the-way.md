# A lapse cancelled its account's bids, and a quote was refused by its owner's

**Found by.** The independent check of special states that meet, script `money2/small-rules`.

**How it showed.** A lapse of 1 SALT cancelled ten bids. A post-only bid got `would_cross` from its owner's ask.

**Cause.** The lapse met its own orders like any taker. The post-only check stood the fund in for the taker.

**Fix.** A lapse passes over up to 64 of its own orders, and then closes off the book. A post-only order cancels its
owner's as a self-trade.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_lapse_passes_over_its_accounts_own_bids`, `a_post_only_order_cancels_its_owners_order_and_rests`.
