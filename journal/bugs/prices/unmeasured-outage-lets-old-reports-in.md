# After a power cut with clocks behind, old reports ran and switches did not fire

**Found by.** The independent check of the core, script `unknown-outage-counts-as-two-seconds`.

**How it showed.** The venue's wall clocks came back 40 s behind. Reports with a deadline of 2 s ran 25 s late, and a solvent long was closed as bankrupt.
An order filled after its dead-man's switch had run out.

**Cause.** The first block's stamp showed 2 s for the outage. Only the links were told that it might be short.

**Fix.** The rules are told too. After an outage that only wall clocks measured, each reporter must send a steady stream for a second. Switches with up to half
a seizure window left fire, and all do if the downtime is unknown.

**Cost.** After a power cut, prices come back a second later, and some switches fire early.

**What failed on the way.** Those reports were first refused as `invalid`, at which every oracle exits (`power-cut-kills-the-oracles`, by the independent check of
the fixes). They now get `prices_stale`, which released oracles wait out too. A gap of over `price_age_max` also began the second again, so a reporter that backed off
was never heard (`slow-reporter-is-never-heard-again`). Such an outage was also never taken for a short one, so repeated reboots kept an expired lien
excused without end. That was undone. A longer fixed gap would not do, since a report that was signed late enough in the outage lands within its deadline.

**Test.** `reports_that_waited_out_an_unmeasured_outage_set_no_mark`, `an_unmeasured_outage_fires_the_dead_mans_switches_that_may_have_run_out`,
`repeated_power_cuts_do_not_keep_an_expired_lien_excused`, `a_reporter_that_backs_off_after_a_refusal_is_heard_at_its_next_try`.
