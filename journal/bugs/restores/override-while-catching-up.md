# An override of a replica that was catching up skipped no terms

**Found by** the independent check of operators' procedures, script `operators/override_while_catching_up`.

**How it showed.** The term went from 1 to 2. The link stayed fresh, `doctor` found nothing, and the next order got the number of one that was lost.

**Cause.** Lowering a floor kept the override's position and dropped its term, which cannot be entered while Raft runs.

**Fix.** The replica stops Raft, adopts the whole of the new floor, and starts again.

**Cost.** It loads its snapshot once more.

**What failed on the way.** Nothing.

**Test.** `an_override_of_a_replica_that_is_catching_up_skips_terms`, in `crates/runtime/consensus/tests/consensus/restoring.rs`.
