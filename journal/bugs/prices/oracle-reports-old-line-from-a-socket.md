# The oracle reported an old line that waited in a socket

**Found by.** The independent attempt to break these fixes, script `oracle-reports-old-line-from-a-socket`.

**How it showed.** A line from 6 s before its start set the mark.

**Cause.** Only bytes in a pipe were dated from before the start.

**Fix.** So are those in anything but a file.

**Cost.** A socket keeps no time, so even a new line that is there at the start is skipped.

**What failed on the way.** Nothing.

**Test.** `lines_from_before_the_venue_or_the_oracle_was_up_are_not_reported`.
