# A false snapshot cost a sound replica its own state

**Found by** a reading of the project's own list of limits (J17).

**How it showed.** A snapshot with false contents under a true hash was installed, and found out only on loading. The receiver then had to rejoin as an empty disk.

**Cause.** The state was given up before the new one was checked.

**Fix.** A replica that has a snapshot loads its peer's once, to check it, before installing it.

**Cost.** One more load for each such transfer, about 1.1 to 1.4 s at full size by earlier measurements of a load, and the memory for a second state meanwhile.

**What failed on the way.** Nothing.

**Test.** `a_snapshot_that_went_wrong_after_it_was_hashed_is_loaded_by_nobody` in the consensus crate.
