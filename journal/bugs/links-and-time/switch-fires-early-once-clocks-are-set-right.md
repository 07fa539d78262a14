# A dead-man's switch fired early once the venue's clocks were set right

**Found by:** reading [the fix that caused it](switch-forgets-the-time-that-an-outage-missed.md). No release had it.

**How it showed:** The clocks missed 90 minutes of a power cut, and were then set right. A switch of two hours fired at once.

**Cause:** The missed time was taken off the switch, and counted again when the stamps jumped.

**Fix:** A jump that no report outlives gives that time back. The same block could follow a real stall, so the time is taken off again, except what the whole of the first majority of reporters shows the stamps to have gained. Nothing fills before that majority is heard.

**Cost:** The list of switches stays in the state until they are renewed or run out. One wrong reporter in that majority, or a step of under `price_age_max`, still leaves a switch early, and never late. A switch that is set on the wrong clock goes by that clock, as an expiry does.

**What is left:** If the first majority disagrees, the blocks are those of a real stall that one reporter hides, and orders can fill from then on. Firing early only cancels orders, while firing late fills them.
`a_switch_gets_missed_time_back_although_an_early_reporters_clock_is_wrong` is expected to fail. Refusing trades until more reporters are heard, as [after an outage](../../disputed-outages.md), would narrow this, and has not been tried.

**Test:** `a_switch_gets_missed_time_back_only_if_the_venues_clocks_are_set_right`.
