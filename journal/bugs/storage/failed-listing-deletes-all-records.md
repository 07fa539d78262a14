# One failed listing of the data folder deleted all of a replica's records

**Found by** an independent tester of the core, script `failed-listing-deletes-all-records`.

**How it showed.** One listing of the data folder failed during a start. The replica deleted its records and summaries, and logged nothing.

**Cause.** An error in looking for the note `records-disowned` was taken for the note.

**Fix.** The note is looked for as part of opening the records. An error fails that attempt like any other, and it is tried again.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `no_passing_failure_of_the_data_folder_during_a_start_costs_any_record` in the replica crate, which fails each opening of that folder in turn.
