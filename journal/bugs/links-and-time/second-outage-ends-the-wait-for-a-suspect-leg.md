# A second outage ended the wait for a suspect leg

**Found by.** An independent test of the fixes to the money rules.

**How it showed.** BTC had waited 15 s for a suspect ETH when the venue stalled for 4 s. BTC came into force alone, and a hedger was closed as bankrupt.

**Cause.** The stall dropped ETH's reports, so it got only the short wait of a dead feed, which had passed. The stall also restarted its 60 s hold, but not the wait.

**Fix.** A price that has returned suspect gets the long wait, heard or not. That wait restarts whenever the venue drops all reports.

**Cost.** Outages less than a minute apart keep the waiting prices old until the operators confirm the suspect price or halt its market.

**Test.** `the_wait_for_a_suspect_leg_outlasts_a_second_outage`.

**Limit.** A gap in the feed alone restarts the hold and not the wait, or one flapping feed could stop every market.
