# A keeper said nothing of a renewal that the venue had not heard of

**Found by.** The independent check of clients, beside script `clients/renew-within-counts-an-unproven-extension`.

**How it showed.** With the relays stopped, `keeper run --once` exited with 0 while the claim neared its lapse.

**Cause.** It went by the lien's expiry alone.

**Fix.** It warns with `renewal_unproven`.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_keeper_says_when_the_venue_has_not_heard_of_a_renewal`.
