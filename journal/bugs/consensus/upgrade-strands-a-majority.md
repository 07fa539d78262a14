# An upgrade stranded three sound replicas

**Found by** the independent check of known faults, script `known/w32-upgrade-strands-a-majority`.

**How it showed.** One replica had been away while the log was purged, and two did not return from the upgrade. The three committed nothing.

**Cause.** A snapshot of the first release has no signatures, so it was refused. A signed one needs a commit, which needed that replica.

**Fix.** A replica whose folder is still as the first release left it takes its leader's unsigned snapshot, as that release did. It has an unsigned
snapshot itself and has never rejoined, which is true of no folder that a later release has founded or taken a snapshot in.

**Cost.** For that one transfer the replica trusts its leader's word. Its state is compared at the next cut.

**What failed on the way.** Having two replicas sign the same old state was worked through and dropped. Their snapshots are at different blocks, neither can go back, and
neither knows a later block to be committed.

**Test.** `a_replica_that_was_away_makes_a_majority_after_an_upgrade_from_unsigned_snapshots`, in the consensus crate.
