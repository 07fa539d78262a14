# A power cut soon after another outage closed solvent traders

**Found by.** The independent check of the money fixes, script `second-power-cut-gets-no-30-s`.

**How it showed.** The venue restarted, and all links came back. 25 s later a power cut left its clocks behind. A link that was back in 13 s had its traders'
positions closed, though it is promised 30 s.

**Cause.** A regression of [the fix](../prices/unmeasured-outage-lets-old-reports-in.md) that stopped repeated reboots from excusing an expired lien without end. Such an outage is
stamped as 2 s, and a short outage got only what was left of the last one's 30 s. That time was kept once, for all links.

**Fix.** Each link also has a time of its own, which starts at the first outage since it was last fresh. So a dead link still cannot renew it.

**Cost.** None. A fresh link has shown which of its liens have expired.

**What failed on the way.** Renewing the shared time whenever no grace runs was dropped on paper. It does nothing while another link is dark, and that time also holds up
seizures at an old price, which a series of stalls could then put off for ever.

**Test.** `a_link_that_has_answered_since_the_last_outage_has_its_whole_30_s_again`, and `repeated_power_cuts_do_not_keep_an_expired_lien_excused` for the opposite error.
