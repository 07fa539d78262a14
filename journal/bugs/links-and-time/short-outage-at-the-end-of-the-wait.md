# A short outage at the end of the wait caused seizures at missing prices

**Found by.** The independent check of the money rules, by reading. Tests then showed it.

**How it showed.** A stall of 3 s came 29 s after an outage. A last seizure then counted 10 ETH as nothing, and converted $10,000 of a spare
lien. Another lapse paid its debt at a price from before the stall.

**Cause.** A short outage makes every price old, but [does not renew the wait](short-outages-renew-the-wait.md), and seizures went by that
wait alone.

**Fix.** They also wait while a price that they would use is awaited. That wait is renewed only for a price that has been reported in
between, so outages cannot make it endless.

**Cost.** Such a seizure may be up to 10 s later.

**What failed on the way.** Nothing.

**Test.** `a_short_outage_at_the_end_of_the_wait_gives_no_last_seizure_at_missing_prices`,
`a_short_outage_at_the_end_of_the_wait_has_no_debt_seized_at_an_old_price`.
