# A lasting read error uses up the disk

**Found by:** an independent test of the operators' tools.

**How it showed:** Reads failed for 20 s while writes worked. The folder grew from 0.5 to 50 MB. 0.3.0 exits instead.

**Cause:** `End::Heal` reopens the folder with no pause or limit, and each round sets a segment aside. [The fix for passing errors](passing-read-error-gives-up-a-ledger.md) probably keeps that opening from failing.

**Fix:** The first healing is immediate. While each start ends in damage within 30 s, the next waits, for a pause that doubles from 0.25 s to 30 s.

**Cost:** A replica may return up to 30 s after a long error has passed. Each round still sets files aside, so an error that lasts for days can fill the disk.

**Test:** `a_lasting_read_error_sets_few_files_aside_and_heals_once_it_ends`.
