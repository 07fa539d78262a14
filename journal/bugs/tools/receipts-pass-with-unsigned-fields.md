# Receipts passed with fields that nobody had signed

**Found by:** an independent check of the clients, whose script is lost.

**How it showed:** A field could be added to a checkpoint, or in the example verifier to the message, which it then printed as proven. A receipt of
version 1 could be given any `lane_epoch`, and so be counted twice.

**Cause:** Both verifiers checked the fields that they knew, and passed over the rest. Version 1 signs neither `lane_epoch` nor `frozen`, and unused
handovers were never looked at.

**Fix:** Both refuse an unknown or repeated field at any depth, those two fields under version 1, a needless handover, and a frozen checkpoint.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** The published vectors, which `every_published_vector_encodes_and_is_judged_as_written` and `test_receipt_vectors` check.
