# Margin feeds starved a gateway's reads

**Found by:** the independent check under stress, script `stress/margin-feeds-have-no-limit`.

**How it showed:** With 409,600 subscriptions to one margin, every other read got 429.

**Cause:** Each subscription polled the venue by itself, through the turns that all reads share.

**Fix:** One task watches each account, and all such tasks share half of the turns.

**Cost:** A new reader's first snapshot may be a second old.

**What failed on the way:** Nothing.

**Test:** `the_readers_of_one_margin_share_its_queries`.
