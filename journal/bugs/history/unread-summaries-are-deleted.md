# A short failure to read deleted a file of summaries

**Found by** an independent check of the runtime's fixes, when it ran `summaries-lost-in-a-short-read-failure` against that bug's fix.

**How it showed.** Reads failed for 12 s from transfer 171 on, and transfers 0 to 118 were then in no summary.

**Cause.** `last_in` took a file that could not be read for an empty one, and opening the shelf there removed it. A start could do the same.
The [retries](summaries-lost-in-a-short-read-failure.md) made it likely, since each opens the summaries again.

**Fix.** An error from the disk fails the attempt, and nothing is removed.

**Cost.** If the newest file of summaries stays unreadable, no more are written until an operator deletes it. The replica logs and counts that.

**What failed on the way.** Nothing.

**Test.** `summaries_that_cannot_be_read_are_not_taken_for_an_empty_file`, in the replica crate.
