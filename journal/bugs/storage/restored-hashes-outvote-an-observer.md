# A restored ledger's hashes outvoted its observers

**Found by** the simulator's seeds 4100980 and 4101086, before any release had it.

**Cause.** A hash names only its block's number, and a restored ledger uses numbers again. An observer that still had the lost blocks compared its hash with the restored replicas', and took its own state for wrong.
It then dropped its records back to its last snapshot, which is up to ten periods before the backup. The replicas no longer held those blocks, so they were lost unless the other observer had them.

**Fix.** An observer asks each replica for its term before it takes its hashes, and compares none across a restore.
