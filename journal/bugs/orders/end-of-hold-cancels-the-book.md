# The end of a restore's hold cancelled the book

**Found by.** The independent check of the core's version 3, by reading. A test of the rules confirmed it.

**How it showed.** A stop that fired as the hold ended cancelled all 20 bids of a maker whose link had yet to echo.

**Cause.** Only a link that had been fresh was awaited, and a link that has just been repaired never has.

**Fix.** The end of a hold starts the wait for every open link.

**Cost.** Stops and liquidations can wait 2 s longer after a restore.

**What failed on the way.** Nothing.

**Test.** `the_end_of_a_hold_waits_for_the_first_echoes`.
