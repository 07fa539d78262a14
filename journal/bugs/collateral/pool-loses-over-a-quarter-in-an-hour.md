# A pool could lose over a quarter of itself in an hour

**Found by.** The independent check of recorded requests, script `pool-loses-over-a-quarter-in-an-hour`.

**How it showed.** 26% of a pool left at once, and about 42% could in an hour.

**Cause.** A full bucket holds a quarter and then refills by another. A deposit also added its tokens to the first $10,000.

**Fix.** The venue also counts what has left each pool in the last hour, by the minute, and holds that to a quarter or $10,000. What debtors have just paid in does not count.

**Cost.** Once a quarter has left, nothing more may for an hour, where the bucket refilled steadily.

**What failed on the way.** A smaller bucket and refill were dropped on paper. They would halve the largest payout. An audit from an exported state then took what was
available for the bucket's tokens, and raised a false alarm, as a review found. It now allows for two more sizes.

**Test.** `no_hour_takes_more_than_a_quarter_of_a_pool`, `an_export_while_the_hours_outflow_is_used_up_leaves_the_bucket_its_tokens`.
