# Wall clocks that came back a little behind close out a solvent trader

**Found by** an independent tester of the core, script `clocks-behind-close-out-a-renewed-trader`.

**How it showed.** The venue's machines rebooted with their clocks 10 s behind, and one relay came back 40 s later. A trader with three days left on its lien was closed out.

**Cause.** The [rule for outages that nothing measured](clocks-back-credit-outlives-lien.md) gives up the wall clocks' estimate once they are 2 s behind. Every lien then counts as one that may have expired, which a grace excuses for only 30 s.

**Fix.** In version 4 the estimate stands until [the reporters have timed the outage](../../timed-reports.md). No price counts before that.

**Cost.** If the reporters' clocks went back too, the old rule applies.

**What failed on the way.** Giving up the estimate only past half a window was built, and passed the script. But a machine that boots from its last saved time is only a little behind,
however long it was off. Credit would then outlive a lien in the commonest case of a clock that goes back, so it was undone.

**Test.** `clocks_that_come_back_behind_close_out_no_trader_whose_link_is_late`.
