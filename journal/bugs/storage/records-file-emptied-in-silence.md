# A damaged file of records was emptied in silence

**Found by** the independent check of storage, script `storage/records-file-emptied-in-silence`.

**How it showed.** One flipped bit, or a later format, had the newest file cut to nothing with no log line.

**Cause.** Opening cut the file at its last sound record, even if that was before the snapshot's block.

**Fix.** Such a file is left as it is, with a warning, and a new one is begun.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_file_of_records_that_is_damaged_or_of_a_later_format_is_left_as_it_is`, in the replica crate.
