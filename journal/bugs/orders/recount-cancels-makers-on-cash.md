# Makers that rest on cash were cancelled while debts were being counted

**Found by.** The independent check of the core's version 3, by reading. A test of the rules confirmed it.

**How it showed.** With one link dark and 1,000 accounts, a change of leader had a solvent winner's bid cancelled as `link_stale`.

**Cause.** Whenever the set of stale links changes, all their claims count as lost until a round of the accounts ends. Cash counted for
almost nothing meanwhile.

**Fix.** A maker whose cash is cut is not cancelled for a stale link or a price in doubt until that round has ended.

**Cost.** Orders stop at such a maker during the round, which takes about 0.7 s for 180,000 accounts.

**What failed on the way.** At first every maker was spared. An independent check saw that a trader who kept restarting the round
could then keep an order that cannot fill in the way of liquidations.

**Test.** `a_maker_on_cash_keeps_its_orders_while_a_dark_links_debts_are_counted_again`.
