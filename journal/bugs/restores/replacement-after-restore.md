# After a restore, a replacement unseated nobody

**Found by:** the independent check of the operators' tools, script `operators/replacement_after_restore`.

**How it showed:** The proposal ran, the old machine went on voting, and the new one exited.

**Cause:** The generation was counted on from the restored state, while rosters and files had higher ones from the lost blocks.

**Fix:** A generation is above the state's, the file's, and the stamp of the last restore.

**Cost:** Generations are long numbers after a restore.

**What failed on the way:** Nothing.

**Test:** `a_repair_under_a_full_cap_costs_the_fund_nothing_and_a_generation_skips_ahead` in
crates/tidewater/tests/tidewater/operating/restored.rs.
