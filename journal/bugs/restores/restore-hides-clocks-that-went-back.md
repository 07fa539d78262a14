# A restore hides wall clocks that went back

**Found by** the simulator: seed 35086 at commit cb5b0e9c.

**How it showed.** The venue stopped, its wall clocks were set back by 2.6 s, and it was restored from a backup. The audit found `bound_below_real_height`: the bound was 40, and height 52 was final.

**Cause.** The leader saw that the outage's length was unknown, but a restore ignored that, so that liens on its frozen links would last until the repair.
The bound was then low by the time that went uncounted.

**Fix.** A restore is [an outage that nothing measured](../links-and-time/clocks-back-credit-outlives-lien.md), like a power cut. That holds even if boot-time clocks ran through it, since the lost blocks may have followed
an outage that they did not. Nothing is closed or dropped during the hold, which uses up none of the half window, and the echo that comes with a repair's statement ends the doubt.

Clocks that go back by too little to show are caught in version 4, [by the reporters' clocks](../../timed-reports.md): see `the_estimate_is_true_after_a_restore_from_an_old_backup`.

**Cost.** A restored venue shows every claim as `expiring` at best until its link is repaired. If a link is suspended instead, it must be repaired within half a window of the end of the hold, or its positions are closed.

**What failed on the way.** For a while the audit and the checker compared the real height with the bound and not with its estimate, so they could not fail after such an outage. An independent reader noticed.

**Test.** `the_bound_holds_if_a_venue_is_restored_while_its_clocks_go_back` in the ledger crate, `the_time_before_a_restore_never_counts_as_measured` in the replica crate, and
`a_restored_venue_keeps_its_claims_until_the_repair_however_long_that_takes` and `a_link_that_is_abandoned_has_half_a_window_after_the_reopening` in the venue crate.
