# A short failure of the summaries' folder lost history for good

**Found by** the independent check of the core, script `summaries-lost-in-a-short-failure`.

**How it showed.** Writes to `records/summaries/` failed for 12 s. 58 of 187 confirmed transfers were then in no replica's records or summaries.

**Cause.** The oldest file of records was dropped whether or not its summaries had been written.

**Fix.** It stays, and is tried again each second, until the records are 256 MiB past their bound.

**Cost.** That much more disk during such a failure, which may be a full disk that the log shares.

**What failed on the way.** Nothing.

**Test.** `records_outstay_their_bound_while_their_summaries_cannot_be_written`, in the replica crate.
