# A history could stay locked for a moment after it was closed

**Found by** CI, once.

**How it showed.** A test that opens a history again got `InUse`.

**Cause.** By reading: another test was starting a program, and a child shares the lock's file until it executes. Closing the file then unlocks nothing.

**Fix.** The writer unlocks the file before it closes it.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `an_order_is_followed_through_fills_an_amendment_and_restarts` showed it.
`a_history_opens_again_while_a_starting_child_still_shares_its_lock_file` forces the race.
