# A second parked stop missed the mark at which its position opened

**Found by** an independent test of the engine.

**How it showed.** A bid with two stops at 99,000 filled at a mark of 98,900, and the next block moved the mark to 99,100. Only one stop fired.

**Cause.** The [fix that parks such stops](stop-ahead-of-its-entry-is-dropped.md) puts one back each turn. Between turns the account left the queue and joined it again, and the empty queue forgot the levels that the mark had left.

**Fix.** An account stays in the queue while it has orders to put back.

**Cost.** None.

**Test.** `every_parked_stop_fires_by_the_mark_at_which_its_position_opened`.
