# A venue that upgraded between a repair's halves was charged with stolen keys

**Found by:** the independent check of clients and tools, script `upgrade-between-halves-charges-stolen-keys`.

**How it showed:** A collateral ledger had run its half at the next epoch, under a plan for version 2. The venue upgraded and repaired another link first, which
rotated the open link onto that epoch. The ledger froze it as a contradiction.

**Cause:** Only a new plan was checked for room for such a rotation.

**Fix:** `propose` and `submit` refuse the venue's half while another open link's peer waits at the epoch that it would take.

**Cost:** It reads the other ledgers first, and goes on without one that is silent for 3 s.

**What failed on the way:** Checking in `plan-repair` would miss a venue that uses the half which it already has. Checking only in `propose` missed a peer
that ran its half while the proposal was being signed.

**Test:** `a_repair_does_not_use_up_the_epoch_of_another_whose_first_half_has_run`.
