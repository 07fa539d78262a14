# After a pause, the oracle reported old lines from a source that was slow to wake

**Found by** running the tests again and again while their processes were held at random for up to 0.6 s.

**How it showed.** `lines_that_waited_for_a_paused_oracle_are_not_reported` failed: a price from 3 s before set the mark.

**Cause.** After its own pause the oracle skipped what the source had queued, until the source was quiet for 0.1 s. A source that was blocked on
the full pipe can be that quiet on a busy machine, before it writes the rest of its backlog.

**Fix.** Quiet counts for nothing. The oracle skips all that arrives in the 2 s after a pause.

**Cost.** After a pause of over 2 s, every source loses 2 s more of prices. A source that holds a line for longer than that still looks new,
since lines carry no time.

**What failed on the way.** Nothing.

**Test.** The same test, whose source now writes one more old line 0.3 s after the rest.
