# An election of over 2 s had home releases refused

**Found by.** The independent check of the core, script `slow-failover-refuses-home-release`.

**How it showed.** With reports every 3 s, three of four got `prices_stale`.

**Cause.** They waited for awaited links, but not for the prices that the same gap had made old.

**Fix.** They wait for both.

**Cost.** If a feed dies during an outage, home releases wait for up to 10 s.

**What failed on the way.** Nothing.

**Test.** `a_home_release_waits_for_the_prices_that_a_slow_election_made_old`.
