# One read error made a standby give up a sound copy

**Found by** an independent test of power cuts and failing disks.

**How it showed.** Reads of `snapshot` failed for 2 s during a start. The folder then gave no backup, and was deleted after the ledger's restore from an older one.

**Cause.** The store set the snapshot and the log aside, as it does for a replica that peers can heal. A copy with no last entry was not retained.

**Fix.** A standby opens its complete copy with `OnLoss::Refuse`, which changes nothing. A copy whose end is unknown is retained.

**Cost.** A damaged log costs a whole new seed, where the standby used to fetch only what followed the damage.

**Test.** `a_copy_that_cannot_be_read_or_ends_too_soon_is_left_as_it_is` in `crates/runtime/consensus/tests/consensus/standbys.rs`.
