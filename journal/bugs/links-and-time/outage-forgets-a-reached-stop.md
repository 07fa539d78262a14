# An outage made the venue forget a stop that the mark had reached

**Found by.** The independent check of the core's version 3, by reading. A test of the rules confirmed it.

**How it showed.** The mark passed a stop while a link was awaited. After an outage it came back above the stop, which never fired.

**Cause.** A level was remembered only if the mark moved while the market was open.

**Fix.** It is also remembered when the mark falls into doubt.

**Cost.** Such a stop fires when the market opens again, even after a long halt.

**What failed on the way.** Nothing.

**Test.** `a_stop_that_was_reached_while_a_link_was_awaited_outlives_an_outage`.
