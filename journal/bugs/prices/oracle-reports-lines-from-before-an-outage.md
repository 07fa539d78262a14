# The oracle reported old lines as new prices

**Found by.** An independent check of the clients, as `oracle-reports-lines-from-before-an-outage`. Its script was lost, so the tests
reproduce it from the name.

**How it showed.** A line that was written while the oracle was paused, or while it waited at its start for a silent venue, set the mark
seconds later.

**Cause.** A line was dated when the oracle took it in. The oracle read nothing until the venue had answered, and a pause left lines in the
pipe.

**Fix.** A thread reads from the start, and dates each byte by the last look at the pipe that did not find it, on a clock that counts sleep.
After a pause, what the source had queued is old too. A report is checked again once it is signed.

**Cost.** After a pause of over 2 s, a source loses 2 s more of prices. Lines that wait at the start in a pipe
that was made or last read over 2 s before are skipped.

**What failed on the way.** Nothing.

**Test.** `lines_that_waited_for_a_paused_oracle_are_not_reported`, `lines_from_before_the_venue_or_the_oracle_was_up_are_not_reported`.
