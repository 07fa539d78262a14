# The audit rejected a seizure's result in the block that froze its link

**Found by** the independent run of 4,000 simulator seeds, seeds 21988 and 22388, and script `known/seed21988-audit-seizure-in-freezing-block`.

**How it showed.** The audit exited with 3, for `wrong_messages`.

**Cause.** A ledger queues a result even on a frozen link, since no statement can say it. The audit expected silence, except in the block of a repair.

**Fix.** The result is due on a frozen link too, so the audit now also reports one that is missing there.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_seizure_runs_in_the_block_that_freezes_its_link` in `crates/checks/audit/tests/audit/false_alarms.rs`.
