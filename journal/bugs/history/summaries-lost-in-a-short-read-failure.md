# A short failure to read records lost history for good

**Found by** an independent check of the runtime's fixes, script `summaries-lost-in-a-short-read-failure`.

**How it showed.** Reads of the records failed for 12 s. 88 of 223 confirmed transfers were then in neither records nor summaries, and no failure was counted.

**Cause.** The [fix for failed writes](summaries-lost-in-a-short-failure.md) missed reads. A failed read looked like the end of the file, which was then dropped as summarised.

**Fix.** An error from the disk fails the attempt, so the file stays and is tried again. A bad checksum still does not, since no retry can mend it.

**Cost.** A sector that stays bad keeps the records up to 256 MiB past their bound, and its file is read again each second until then.

**What failed on the way.** Nothing.

**Test.** `records_that_cannot_be_read_do_not_count_as_summarised_but_damaged_ones_do` in the replica crate.
