# A lasting read error uses up the disk

**Found by:** an independent test of the operators' tools.

**How it showed:** Reads failed for 20 s while writes worked. The folder grew from 0.5 to 50 MB. 0.3.0 exits instead.

**Cause:** `End::Heal` reopens the folder with no pause or limit, and each round sets a segment aside. [The fix for passing errors](passing-read-error-gives-up-a-ledger.md) probably keeps that opening from failing.

**Fix:** None was tried.

**Test:** None.
