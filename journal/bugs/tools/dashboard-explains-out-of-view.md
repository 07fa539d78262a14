# A seizure's arithmetic opened out of view

**Found by.** The independent check of the dashboard in a browser, find 10.

**How it showed.** It opened 2,585 px above the view, and the focus was lost.

**Cause.** It was put above the table, which was then drawn anew.

**Fix.** It opens under its own row.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `test_a_seizures_arithmetic_opens_in_view_and_a_reversal_is_seen_across_pages`.
