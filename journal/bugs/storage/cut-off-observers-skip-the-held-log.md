# Observers that were cut off gave up the held log

**Found by** an independent test of the system's limits, in 0.5.0.

**How it showed.** With default settings, both observers were cut off while the log grew by 1.1 GiB. Each executed 1 GiB of it, and took the newest snapshot. 2,600 blocks had no records.

**Cause.** An observer counted the log past the oldest hash that it had yet to match, and took itself for too slow. It had no hashes for the time that it was away.

**Fix.** An observer never gives up a copy for its speed. See [the invariant](../../only-synced-records-count.md).

**Test.** `an_observer_that_was_cut_off_executes_all_that_is_held_although_it_can_check_none_of_it`.
