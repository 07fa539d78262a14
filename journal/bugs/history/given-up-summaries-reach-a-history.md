# Summaries that were given up reached a history

**Found by** the independent check of leads, script `leads/given-up-summaries-reach-a-history`.

**How it showed.** Every new history had a lost fill as one that stood, and statements failed.

**Cause.** A rebuild cleared the records, and not their summaries.

**Fix.** It clears both, under the same durable note.

**Cost.** A replica that rebuilds loses its summaries, and histories read them from its peers.

**What failed on the way.** Nothing.

**Test.** `records_and_summaries_that_were_given_up_do_not_outlast_a_kill_during_the_rebuild`, in the replica crate.
