# A lying leader and a client could split the followers

**Found by** the review of authenticators.

**How it showed.** A leader logged a bad signature with good MACs for two followers. They ran the command, and the other two refused it.

**Cause.** A follower's verdict rested on its own MAC.

**Fix.** Collateral ledgers ignore MACs, and check every signature. **The venue is not fixed.**

**Cost.** Each follower of a collateral ledger spends 13 to 18 µs on a command, where it spent 1.

**What failed on the way.** At the venue the same was [measured](../checking-signatures-once.md) at 4.5 more cores, with 79 to 88% of the brief's orders served where 99% are now. A lying leader can fork its followers in any case.

**Test.** `a_lying_leader_and_client_together_cannot_split_a_collateral_ledger`, in the replica crate. `a_lying_leader_and_client_together_cannot_split_the_venue` is expected to fail.
