# Any error in reading a segment counted as damage

**Found by:** reading what the history assumes of the operating system.

**How it showed:** Too many open files, or a missing permission, raised the critical alert for a damaged history, and told operators to restore a sound segment.

**Cause:** Every error but a missing file was mapped to damage, in queries, in `verify` and in sealing.

**Fix:** Only the errors with which a disk or a file system reports bad data count. Any other says that the segment could not be read, and a query is refused as `unavailable`.

**Test:** `only_errors_of_the_stored_data_are_damage` and `a_segment_that_cannot_be_opened_is_not_reported_as_damaged`.
