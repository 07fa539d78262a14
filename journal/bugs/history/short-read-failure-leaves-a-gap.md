# A short failure to read records left a gap in a history for good

**Found by** an independent tester of the core, script `short-read-failure-leaves-a-gap`.

**How it showed.** Reads of records failed on all five replicas for 4 s. The history skipped 21 of 73 confirmed transfers, though every replica still held them.

**Cause.** A replica answered `records_gone` to any failed read, and a reader gives a block up once all five have said so.

**Fix.** It says so only if the records are missing or damaged. Any other error is `unavailable`, and the reader waits or asks another replica.

**Cost.** If three replicas can never again read the same block, and the others lack it, a reader waits until they prune it.

**What failed on the way.** Nothing.

**Test.** `records_that_cannot_be_read_are_not_said_to_be_gone` in the replica crate.
