# A falling height would have stopped every replica

**Found by:** reading what a lying leader could log.

**Cause:** Execution asserted that stamps and heights never fall. A block is committed before it runs, so every replica would panic, and again at each restart.

**Fix:** Execution uses the last stamp or height where the block's is lower, and the record has the ones that it used. This holds for every version:
no release could run such a block, so no released result changes. A leader can still log a stamp or height that is too high, or a falling version.

**Test:** `a_falling_stamp_or_height_stands_still_and_stops_no_replica`.
