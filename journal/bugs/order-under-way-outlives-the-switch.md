# An order that is under way outlives the dead-man's switch

**Found by:** an independent check of recorded requests.

**How it showed:** A pause of 1 s delayed a quote past its switch. It rested with no switch left, and filled 10 s later. A group's switch did the same.

**Cause, by reading:** `fire_switch_if_due` voids the open orders once, and disarms.

**Fix:** None yet, and it has no test.
