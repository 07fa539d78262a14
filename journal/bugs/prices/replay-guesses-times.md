# A replay guessed at two forms of time

**Found by.** The independent check of histories and price files, script `history/replay-misreads-file`.

**How it showed.** A spreadsheet's day numbers were read as seconds, and `25-10-11` as a day in 2011.

**Cause.** Neither was known to have a second meaning.

**Fix.** Both are refused. `--dates year-first` gives the other reading of the date.

**Cost.** Seconds that start between 25,569 and 73,050 are refused too, and a date such as `13-10-25` may need `--dates`.

**What failed on the way.** Nothing.

**Test.** `a_file_that_would_be_misread_is_refused`.
