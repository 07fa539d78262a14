# A stop-loss fired by a mark from before its position opened

**Found by** an independent test of the engine.

**How it showed.** At a mark of 100,000 a trader placed a buy stop at 101,000 and a reduce-only stop at 100,500. The mark moved to 101,100 while the market had a turn due. The entry filled, and the stop sold the position at once.

**Cause.** The [fix that parks such stops](stop-ahead-of-its-entry-is-dropped.md) put one back with its old arrival, so it counted the remembered level of 100,000. A stop that was still waiting for its turn to be parked did too.

**Fix.** From version 5, a fill that opens a position is noted beside the remembered levels, and the account's reduce-only stops count only later levels. A new arrival at unparking would have missed both the stop that was never parked and a level left between the fill and the stop's turn.

**Cost.** One entry for each such account, until the levels are forgotten. State with no entry keeps its bytes.

**Test.** `a_stop_loss_ignores_a_mark_from_before_its_position_opened`.
