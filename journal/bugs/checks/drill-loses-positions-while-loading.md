# A drill lost positions while loading

**Found by** full-size runs with fewer senders. In three of five, loading took 15 s longer, and up to 2,117 of 20,000 accounts did not go into breach.

**Cause,** by reading. A counterparty's order meets 20 makers, and a busy block may stop it at ten. It then has nothing open, which loading took for a whole fill.
The makers that were left waited 15 s, and were cancelled.

**Fix.** An order counts as filled only if its whole size did. Any other is followed up.
With four senders and a breach of 40,000 accounts, a build from before loaded 40,470, 35,424 and 39,971 of 42,400 positions. A later, unoptimised one loaded all, three times.

**Test.** `an_order_that_stopped_at_its_limit_of_makers_is_followed_up`.
