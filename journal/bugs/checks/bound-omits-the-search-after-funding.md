# A test's bound left out the search after a funding payment

**Found by:** CI, once version 6 had shifted the schedule of `every_class_keeps_its_share_in_a_crash_with_stops_a_backlog_settlement_and_floods`.

**How it showed:** A block with an allowance of 0 did 37 steps of background work, where the test allowed 25.

**Cause:** A funding payment starts a search for breaches, as a price does, and that search gets its steps however small the allowance is. Here it took 32 and found nothing.
The test allowed for the search only in blocks with a breach, and `limits.md` named only prices.

**Fix:** The venue is unchanged. The test allows 64 more steps in a block that pays funding, and the page names both causes.
