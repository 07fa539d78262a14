# A left-over repair undid a later rotation

**Found by** an independent tester of the operators' tools, script `old-repair-undoes-a-rotation`.

**How it showed.** Both halves of a repair were signed and set aside. After a stolen machine was replaced and its key rotated, anyone could submit them, and the
stolen key was in force again.

**Cause.** A repair sets all ten keys, but only a suspension or another repair outdated it.

**Fix.** A rotation or a replacement outdates this ledger's halves, and a peer's handover outdates the half for that link.

**Cost.** Such a repair must be planned again.

**What failed on the way.** Nothing.

**Test.** `a_rotation_outdates_both_halves_of_a_repair` in the ledger crate.
