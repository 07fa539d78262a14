# One reader with an old place cost another its fills

**Found by:** an independent tester of this round's fixes, with `stale-reader-costs-another-its-fills`.

**How it showed:** A reader who had been away for half a second got a snapshot, in three tries of five.

**Cause:** The topic's log began at the first reader's place, before a replica had confirmed it. The second counted as covered, and never
asked for a replay.

**Fix:** Until its first update, a reader asks for a replay whenever the log stops covering it.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_reader_whose_place_is_too_old_costs_no_other_its_updates`.
