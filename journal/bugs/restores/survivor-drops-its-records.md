# A survivor of a restore could drop its records needlessly

**Found by** a reading of the code, and then reproduced in the consensus crate.

**How it showed.** A replica that had survived a restore, and had taken no snapshot since, was restarted. It dropped all its records. A backup holds none, so they may have been the only copy.

**Cause.** A replica that installs a snapshot from beyond a restore cannot tell which of its records were given up, so it drops them. At start it
fetched such a snapshot merely to save time, although its log led to the same state.

**Fix.** It takes no such snapshot while the log can bring it up to date.

**Cost.** That one start replays the log. A survivor that is further behind than its peers' logs reach still drops its records, and reports the gap.

**What failed on the way.** Keeping the records whenever the log has passed the restore was rejected on reading: records of given-up blocks may lie
beyond the old snapshot, and only a start from that snapshot cuts them off.

**Test.** `a_survivor_that_restarts_keeps_its_records_if_its_log_leads_past_the_restore` in the consensus crate.
