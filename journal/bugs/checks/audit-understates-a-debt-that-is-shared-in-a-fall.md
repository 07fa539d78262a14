# The audit understated what a last seizure had to raise in a fall

**Found by.** A rerun of an independent test with wrong feeds, short liens and cut links.

**How it showed.** `P4 missed_seizure` for a seizure that took its whole claim, and raised $226 where the reported price gave $222.

**Cause.** The owner had locked more after the fall. Each lapsed unit that pays takes the old price from one of those, so the margin to raise grows with the units taken. The venue found the claims too small for all of it, and had this one pay its share.
The audit worked out the margin from that share's units alone, and found the claims large enough.

**Fix.** The audit allows for the credit that the whole claim would take.

**Cost.** None.

**Test.** `a_lapse_in_a_fall_pays_its_share_of_the_credit_that_a_later_lock_would_lose`.
