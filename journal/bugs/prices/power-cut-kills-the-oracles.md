# After a power cut or a restore, every oracle exited

**Found by.** The independent check of the core fixes, script `power-cut-kills-the-oracles`. No release had it.

**How it showed.** The venue lost power for 3 s. Every `tidewater oracle` exited at its next report, so trading and liquidation stopped until somebody started them again.

**Cause.** A regression of [the fix](unmeasured-outage-lets-old-reports-in.md) that refuses each reporter for a second after such an outage. The refusal was `invalid`, which may not be retried.

**Fix.** It is `prices_stale`, which released oracles wait out too.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `reports_that_waited_out_an_unmeasured_outage_set_no_mark` checks that the refusal may be retried.
