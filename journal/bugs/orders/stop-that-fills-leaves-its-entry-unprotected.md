# A stop that closed its position left its entry open

**Found by** an independent test of orders.

**How it showed.** The rest of the entry filled later, with no stop.

**Cause.** The order that closed the position had already left the account, so it did not count as protection.

**Fix.** From version 5 it counts. A stop that fires for more than the position also cancels the entries, since it is cut to that position.

**Cost.** None.

**Test.** `a_stop_that_closes_the_position_cancels_the_rest_of_its_entry`, `a_stop_that_is_cut_to_the_position_cancels_the_rest_of_its_entry`.
