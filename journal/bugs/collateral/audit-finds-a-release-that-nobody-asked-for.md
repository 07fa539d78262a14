# The audit finds a release that nobody asked for

**Found by** the simulator's seed 7100103 at `6e4fec3e`, one of two that failed among about 220 new ones.

**How it showed.** `uncovered_release` at the venue's block 220, five seconds into a run with no restore: 56.586026 was released, "and 0 was asked for".

**Cause.** Not traced. The first suspect is the audit's own memory of releases that wait, which seed 5957 once found short and which was rewritten for speed. A wrong release is not ruled out.

**Still open.** No fix has been tried.

**Test.** `the_audit_finds_a_request_for_every_release` is expected to fail. A seed repeats only with the same code.
