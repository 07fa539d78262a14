# Two restores with one stamp ran a saved command twice

**Found by** an independent test of saved commands, with stamps set by hand.

**How it showed.** A saved command ran after a restore, and again after a second from the same backup. With wall clocks behind the backup, twelve real restores had stamps within 81 ms.

**Cause.** A saved command named the last restore by its stamp.

**Fix.** From version 7 it [names a term](../../timelines.md). A name by stamp still works, for files that were drawn up earlier.

**What remains.** Version 6 cannot check a term. There an independent test restored one backup five times on slow clocks. The last two shared a name, and a payment that the fourth had refused ran after the fifth. A random offset in the leader's first stamp would make that rarer, and was not tried.

**Tests.** `two_restores_with_one_stamp_are_told_apart`.
