# `doctor --keys` asked for the keys of a link that signs nothing

**Found by:** the independent check of the operators' tools, script `operators/doctor_keys_after_retirement`.

**How it showed:** It reported `link_key_missing` for good, on a replica that signed.

**Cause:** It went through every link, and a rotation passes over those that have been silent since a restore.

**Fix:** It goes through the links that sign.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_link_that_is_silent_after_a_restore_needs_no_key` in crates/access/doctor/src/tests.rs covers the choice of
links, and `the_latest_keys_are_not_those_of_the_highest_epoch` the list of silent ones.
