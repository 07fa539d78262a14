# Cancelling a group removed a reduce-only stop

**Found by** an independent test of commands that halt the venue.

**How it showed.** A stop fired into an empty book and became reduce-only, and `cancel_group` removed it.

**Cause.** It kept its group.

**Fix.** From version 5 it leaves the group.

**Cost.** None.

**Test.** `a_stop_that_becomes_reduce_only_leaves_its_group`.
