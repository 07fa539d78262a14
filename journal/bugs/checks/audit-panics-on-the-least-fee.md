# A record with an absurd fee made the audit panic

**Found by:** the fuzz target `audit`.

**How it showed:** The audit ended with an overflow, and reported nothing.

**Cause:** One comparison negated a fee as it was recorded, and not as the audit's saturating number.

**Fix:** It uses that number.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `no_mutated_input_breaks_any_decoder`, with the input `found/audit/least-fee`.
