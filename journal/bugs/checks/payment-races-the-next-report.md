# A payment just after a lock raced the next report

**Found by** CI, when `a_release_that_overtakes_a_seizure_never_frees_what_is_owed` was refused with `prices_stale`.

**Cause.** From version 7, units pay no debt until their asset has been reported after their lock. Tests that locked, traded and
at once released or paid could beat that report. So could a script that runs the tutorial's commands.

**Fix.** Those tests wait until a majority has reported after the lock, and again a pace later, by when the venue has read the first.
TypeScript's tests repeat the release. After such a refusal `release`, `pay-debt`, their previews and `sub-account sweep` wait up to 3 s
for the report, and try once more. They wait by previewing, so an outside signer is asked twice at most.

**Cost.** While prices really are stale, those commands take 3 s longer to say so.

**Test.** The one above, and the others that call `Rig::report_is_read` or `Cluster.wait_for_report`. The command line's wait has no test of its own, which would rest on real timers.
