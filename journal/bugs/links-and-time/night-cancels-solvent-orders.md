# A solvent trader's orders were cancelled after a night's stop

**Found by.** The independent check of special states that meet, script `money2/night-cancels-solvent-orders`.

**How it showed.** A bid and a stop were cancelled as `margin_short` seconds before their claim was `backing` again.

**Cause.** Claims that a link's silence had aged were not counted as withheld by that link.

**Fix.** All claims on a stale link count so, unless its ledger is retired.

**Cost.** An order on a claim that really has aged gets `link_stale` until the link is back.

**What failed on the way.** Nothing.

**Test.** `orders_outlive_a_night_that_only_seems_to_have_aged_their_collateral`.
