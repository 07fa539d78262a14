# A stray quotation mark hid the rest of a price file

**Found by.** The independent check of histories and price files, script `history/replay-misreads-file`.

**How it showed.** Every row after a note that began with `"` was dropped, with exit status 0.

**Cause.** The rest of the file became one cell, which passed for a note.

**Fix.** A cell with a line in it that looks like a row is refused, in any column.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_file_that_would_be_misread_is_refused`.
