# The oracle ended as soon as its source was quiet for a moment

**Found by.** The tests for `oracle-reports-lines-from-before-an-outage`.

**How it showed.** `oracle --stdin` with no `--price` exited with "the list of prices is empty" in the first `pace` without a line.

**Cause.** It sent a report with no prices, and took the refusal as final.

**Fix.** No empty report is sent.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `lines_from_before_the_venue_or_the_oracle_was_up_are_not_reported`.
