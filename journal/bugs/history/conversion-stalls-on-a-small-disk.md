# Converting a history of 0.2.0 stalled with a quarter of its size free

**Found by:** a tester of the fixes.

**How it showed:** The conversion never finished, though the runbook said that a fifth is enough.

**Cause:** Sealing sorted a segment in a scratch file, which was on the disk at the same time as the segment.

**Fix:** The scratch file leaves 1 GiB of the disk free. What does not fit stays in memory, compressed.

**Test:** `sorting_leaves_the_last_of_a_disk_for_the_segment` in `history`. By hand, a history of 80 MB from 0.2.0 was converted and sealed into 11 MB with a fifth of its size free.

**Cost:** On a disk that is nearly full, sealing holds up to one compressed segment in memory.
