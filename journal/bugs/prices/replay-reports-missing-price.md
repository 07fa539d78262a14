# A replay went on reporting a price that its file said was missing

**Found by.** The independent check of histories and price files, script `history/replay-reports-missing-price`.

**How it showed.** BTC was fresh 15 s into a stretch of `null`. The same file with empty cells was refused.

**Cause.** The reader dropped a row with no price, so the replay never learnt that the price had ended. `--still` held such a price too.

**Fix.** Such a row is kept. `--still` holds only names that have no column.

**Cost.** None.

**What failed on the way.** The venue refuses an empty report, so none is sent.

**Test.** `a_row_with_no_price_ends_the_one_before`, `a_replay_lets_a_missing_price_go_stale_even_while_others_are_held`.
