# The risk desk answered from an old copy long after an outage

**Found by.** The independent check of the dashboard in a browser, find 1.

**How it showed.** After a pause of 9 s, "Nearest to a breach" and what-ifs stood still for up to 85 s.

**Cause.** A copy was kept for ten times as long as it took, waiting included.

**Fix.** Only the time that its size explains counts.

**Cost.** A follower that is slower than 40 MB/s may spend over a tenth of its time on copies.

**What failed on the way.** Nothing.

**Test.** `a_copy_that_waited_out_an_outage_is_soon_replaced`.
