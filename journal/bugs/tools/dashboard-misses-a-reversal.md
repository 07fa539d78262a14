# The dashboard counted a late seizure as paid if its result was on another page

**Found by.** Reading the states that the independent check of the dashboard had not tried.

**How it showed.** The older page showed the seizure with no mark, and added it to the debt that was paid. A reversal's row in History also
lacked the statement's fee.

**Cause.** Each page was read by itself.

**Fix.** The panel remembers the late results of the pages before.

**Cost.** A reversal's fee is shown as unknown if its seizure is on another page.

**What failed on the way.** Nothing.

**Test.** `test_a_seizures_arithmetic_opens_in_view_and_a_reversal_is_seen_across_pages`.
