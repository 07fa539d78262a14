# A holder that replaced its lien under a full cap lost its reserve

**Found by.** An independent check of the money rules, by reading. A test then showed it.

**How it showed.** The new lien used the reserve, and the old one's room went to a stranger. The holder's next top-up was returned whole.

**Cause.** Only a lock set a reserve.

**Fix.** What is released or dropped goes to its holder's reserve first, up to its claims.

**Cost.** Under a full cap, less room comes free for newcomers.

**What failed on the way.** Nothing.

**Test.** `a_holder_that_replaces_its_lien_under_a_full_cap_keeps_its_reserve`.
