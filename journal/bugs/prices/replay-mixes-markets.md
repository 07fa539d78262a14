# A replay reported one market's price as another's

**Found by.** The independent check of histories and price files, script `history/replay-misreads-file`.

**How it showed.** In a file of ticks with a `symbol` column, ETH's 4,010 became BTC's price.

**Cause.** Other columns were ignored.

**Fix.** A file is refused if a column of symbols has two values. Such a column is known by its heading, or by a cell that names the market.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_file_that_would_be_misread_is_refused`.
