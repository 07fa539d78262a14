# A restart made replicas forget what the good observer had

**Found by** an independent test of replicas and observers, in 0.5.0.

**How it showed.** One observer was long dead, so `held/` was full. After a power cut the other started a little late, and 2,000 blocks had no records.

**Cause.** Reports were only in memory. Without them nothing could be dropped, so the new entries were let go.

**Fix.** Reports are saved in `held/reports` before any entry is added or freed, and when one falls back.

**Test.** `after_a_restart_it_still_makes_room_for_the_blocks_that_no_observer_has`.
