# Replaced replicas' keys still counted on a snapshot, and an honest snapshot could lack signers

**Found by** reading.

**How it showed.** A replica that knew of replacements still took a snapshot that two former holders had signed. One whose file had dropped a signer refused the newest
snapshot until the next cut, which on a large idle ledger is many minutes away.

**Cause.** The list of trusted keys only grew, and a replacement left the last snapshot as it was.

**Fix.** Only the latest known holder of a seat counts. Each replacement makes a cut due, so the present holders sign a snapshot within a second.

**Cost.** One cut for each replacement. A ledger that cannot commit makes no cut, so a replica that knows a signer of the last one to be replaced waits until it can.

**What failed on the way.** Nothing.

**Test.** `holders_that_are_known_to_be_replaced_sign_for_no_snapshot` in the consensus crate, and `a_replacement_brings_a_snapshot_that_needs_no_former_holders_signature` in the replica crate.
