# A reader of records passed a restore that had undone its last blocks

**Found by:** a lead of the independent check of clients' records, reproduced by the test below.

**How it showed:** A reader that had read block 30 was given the restore's own record, 31, which followed block 20, and no error. A reader
in a new process noticed no restore at all.

**Cause:** Any record with a `restored` event passed. And `records(after)` has only a number, which a restore uses again.

**Fix:** That record passes only if it follows the last one read. `resume_records` takes the last record's number and term.

**Cost:** A program that saves its place must save the term too.

**What failed on the way:** From a number alone, nothing can tell a block that was undone from the new block of that number.

**Test:** `a_resumed_reader_of_records_passes_a_restore_only_from_a_block_that_was_kept`.
