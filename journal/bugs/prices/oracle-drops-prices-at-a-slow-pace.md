# `oracle --stdin` skipped fresh prices if `pace` was over 2 s

**Found by:** the independent check of clients and tools, script `oracle-drops-prices-at-a-slow-pace`.

**How it showed:** With a pace of 4 s, all 14 prices were skipped as having waited too long, and the market never had one.

**Cause:** It slept for a pace between reports, and the fix for held-up lines drops any price that is over 2 s old.

**Fix:** It sleeps for at most 0.2 s.

**Cost:** Up to five reports a second at a slow pace, as with its other sources.

**What failed on the way:** Nothing.

**Test:** `a_slow_pace_makes_no_price_too_old`.
