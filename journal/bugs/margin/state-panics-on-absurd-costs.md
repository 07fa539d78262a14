# A state with absurd costs made its loader panic

**Found by:** the fuzz target `state`.

**How it showed:** Loading ended the process with an overflow, where it should have refused the state.

**Cause:** An account's total cost is added up as its positions are read, with no check.

**Fix:** The loader refuses positions whose costs cannot be added up.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `no_mutated_input_breaks_any_decoder`, with the input `found/state/absurd-costs`.
