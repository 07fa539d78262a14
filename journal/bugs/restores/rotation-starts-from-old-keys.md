# Rotating one link key brought back four old ones, or was refused

**Found by:** the independent check of leads, script `leads/rotation-revives-silent-links-keys`. Also
`leads/rotation-refused-after-two-repairs`.

**How it showed:** After a restore or two repairs, `rotate-keys` with one card filled the other seats with keys from before the
restore, or with retired ones.

**Cause:** It started from the link with the highest epoch, and epochs of different links say nothing about age.

**Fix:** The ledger says which keys are the latest: those of the last repaired link that signs, unless they are retired. From
version 3 an added link begins with them too.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `the_latest_keys_are_not_those_of_the_highest_epoch` in crates/rules/ledger/tests/ledger/proposals.rs.
