# The runbook's `operator refresh` failed under the documented systemd layout

**Found by:** a reading of the docs, and then shown on real processes.

**How it showed:** Run as the replica's user, like the steps around it, it failed with "Permission denied". So a replacement's file stayed out of date.

**Cause:** The layout gives the file and its folder to root, and neither page said who runs the command.

**Fix:** Both now say that the file's owner does. The file stays readable by every unit.

**Cost:** None.

**What failed on the way:** Giving the folder to the replica's user would let it change the keys that the machine trusts, and `replica.env`.

**Test:** None, since no code changed. It was run by hand as both users.
