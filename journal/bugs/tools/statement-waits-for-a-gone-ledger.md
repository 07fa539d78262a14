# Every statement of backing waited 6 s for a ledger that was gone

**Found by** an independent check of the record, on an aged deployment.

**How it showed.** Once a retired ledger was switched off, each statement took 6.1 s, and was older than `--proof-age-max`. Of 60 traders who asked one gateway at once, 28 were refused as `overloaded`.

**Cause.** `gather` waited its whole time for every ledger in the file, and never asked whether one was gone, as other commands do.

**Fix.** If a state has not come in 100 ms, it asks, and leaves such a ledger out at once.

**Test.** `whatever_goes_on_without_a_retired_ledger_says_so`.
