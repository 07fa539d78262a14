# A frozen link to a retiring ledger was hidden

**Found by:** the independent check of the operators' tools, script `operators/retiring_link_hidden`.

**How it showed:** With seizures waiting on a frozen link, `doctor` and `status` exited with 0, and no alert fired.

**Cause:** A retired link was called `retired` before anything else was looked at.

**Fix:** Its freezes and stuck messages count, in `doctor`, `status` and the metrics, until the venue has nothing left there.

**Cost:** `status` makes two more queries once any ledger is retired.

**What failed on the way:** Nothing.

**Test:** `a_retired_ledgers_link_matters_until_nothing_is_left_there` in crates/access/doctor/src/tests.rs.
