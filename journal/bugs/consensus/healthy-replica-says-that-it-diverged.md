# A healthy replica said that it had diverged after a restore

**Found by** the simulator, seed 39359 at `ad49a879`.

**How it showed.** A replica that had fallen behind a restored ledger took its peers' snapshot. While it loaded that, its role was `diverged`, for which `doctor` gives an error and advises testing the machine's memory.

**Cause.** One flag meant both that three peers had outvoted the replica's state, and that a restore or an override may have given up its blocks.

**Fix.** Consensus says which of the two it means. In the second case the replica still refuses reads and drops its records, and reports that it is in doubt or catching up.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_survivor_that_drops_what_a_restore_gave_up_has_not_diverged`, in the replica crate.
