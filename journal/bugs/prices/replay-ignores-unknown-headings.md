# A replay read the open where the file named the close

**Found by.** The independent check of histories and price files, script `history/replay-misreads-file`.

**How it showed.** With `ts` as the time's heading, the fourth price was read whatever the headings said.

**Cause.** A line with no known heading for the time was taken for a title.

**Fix.** The line above the first row is its headings, if it is as wide or names a price.

**Cost.** Bars whose headings are all unknown now need `--column`.

**What failed on the way.** Nothing.

**Test.** `headings_count_whatever_the_time_is_called`.
