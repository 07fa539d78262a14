# A keeper took a change of the venue's leader for dead links

**Found by:** an independent test of the clients.

**How it showed:** A running keeper met one shortfall twice, the second time from a dearer asset. With `--once` it added nothing, and said `margin_short`.

**Cause:** Under a new leader no link is fresh until it has echoed. The keeper neither used such a link nor counted its own top-up on it.

**Fix:** It goes by the age of the link's last echo, and counts its own top-up for 3 s whatever the link says. If no link is live, it waits up to 3 s for the first, and half a second more for the rest.

**Cost:** With every link dark, a look that finds a shortfall takes 3 s. If a link dies just after a top-up, the next asset waits up to 3 s.

**Test:** `a_keeper_uses_a_link_that_has_only_yet_to_echo_a_new_leader`, `a_keeper_that_looks_once_waits_for_the_links_after_an_outage`, and the test in `keeper/plan.rs`.
