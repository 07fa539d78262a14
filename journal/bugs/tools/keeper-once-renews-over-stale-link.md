# A keeper did not warn of the renewal that it had just made over a stale link

**Found by.** The independent attempt to break these fixes, script `keeper-once-renews-over-stale-link`.

**How it showed.** That run exited with 0, and only the next one warned.

**Cause.** The check used what was read before the renewal.

**Fix.** It also counts the liens that were just renewed.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_keeper_says_when_the_venue_has_not_heard_of_a_renewal`.
