# A standby looked healthy while its folder could not be restored

**Found by** an independent test of the operators' procedures.

**How it showed.** A bit flipped in a snapshot part. The lag stayed near 0, and `restore` refused the folder once the replicas were lost.

**Cause.** A running standby never read its files again.

**Fix.** `Store::verify` surveys an open folder as a start would, past the page cache. The standby runs it before a copy takes over, and every 10 s afterwards. On damage it stops showing the copy, and seeds another.

**Cost.** The readings take about a twentieth of the time at most. Snapshots wait for them, and the log does only while a second look confirms damage. This was not measured at full load.

**Test.** `a_standby_replaces_a_damaged_copy_and_neither_shows_nor_changes_one_that_it_cannot` in `crates/tidewater/tests/tidewater/operating/standby.rs`, and `an_open_store_finds_every_flipped_bit_that_would_cost_a_start_anything` in `crates/runtime/store/tests/store/damage.rs`.
