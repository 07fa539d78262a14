# `follow()` lost fills with no sign

**Found by:** the independent check of guards, script `guards/follow-drops-events`.

**How it showed:** A position went from 0 to 0.01 with no event.

**Cause:** `AccountFollower` threw snapshots away, and they are a feed's only sign of a gap.

**Fix:** `AccountChange` and `account --follow --json` have `events_lost`. Marks make the loss rarer.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `an_account_follower_says_when_events_were_lost`.
