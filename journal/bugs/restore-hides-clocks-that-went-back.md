# A restore hides wall clocks that went back (open)

**Found by** the simulator: seed 35086 at commit cb5b0e9c.

**How it showed.** The venue stopped, its wall clocks were set back by 2.6 s, and it was restored from a backup. The audit found `bound_below_real_height`: the bound was 40, and height 52 was final.

**Cause.** From the log and the code, not traced further: the leader saw that the outage's length was unknown, but a restore ignores that, so that liens on its frozen links last until the repair.
The bound is then low by the time that went uncounted. The restored venue is paused until its links are repaired or suspended.

**Fix.** None yet.

**Cost.** None.

**What failed on the way.** Nothing was tried.

**Test.** `the_bound_holds_if_a_venue_is_restored_while_its_clocks_go_back` in the ledger crate is expected to fail.
