# A replay refused ordinary files of one market

**Found by.** The independent check of the fixes to clients and tools, script `replay-refuses-exchanges-files-and-mixes-others`. No release had it.

**How it showed.** `oracle --replay` refused files with an exchange's trade ids, a data frame's row numbers, a column such as `confirm` or `Stock Splits`, or whole prices in a column for each market.

**Cause.** A regression of [the fix](replay-mixes-numbered-markets.md) for numbered markets. Any changing whole numbers under an unknown heading were taken to number markets.

**Fix.** A column that only counts up or down is read, and so is a table in which the market has its own column. Four more headings name quantities.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `words_that_name_no_market_may_change` and `files_as_people_save_them_read_like_the_clean_one`.
