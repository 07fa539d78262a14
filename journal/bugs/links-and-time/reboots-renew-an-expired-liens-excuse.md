# A series of reboots kept an expired lien excused

**Found by.** A lead of the independent check of the core fixes. No release had it.

**How it showed.** By reading, and then in a test. With its link dark and the venue rebooted every 20 s, a position outlived its expired lien for as long as the reboots went on.

**Cause.** A regression of the work on [unmeasured outages](../prices/unmeasured-outage-lets-old-reports-in.md). Such an outage was never taken for a short one, so each renewed the 30 s for which an expired lien holds off liquidation.

**Fix.** That was undone. An outage that is stamped as short does not renew the wait, whether or not it was measured.

**Cost.** An unmeasured outage soon after another got only what was left of the 30 s. That closed solvent traders, and has [its own fix](second-power-cut-gets-no-30-s.md).

**What failed on the way.** Nothing.

**Test.** `repeated_power_cuts_do_not_keep_an_expired_lien_excused`.
