# The dashboard broke numbers between digits on a phone

**Found by.** The independent check of the dashboard in a browser, find 9.

**How it showed.** $98,004,766.12 took three lines.

**Cause.** Narrow tables could wrap anywhere.

**Fix.** They become lists, as wide ones do.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `test_no_number_is_broken_across_lines_on_a_phone`.
