# The end of an old grace cut short the wait for top-ups

**How it showed.** After 895 s of a grace, a trader was liquidated within 20 s of a new outage. It is promised 30 s.

**Cause.** The wait held only while some grace ran, and a second outage renews no grace.

**Fix.** In version 4 the wait starts at every outage. It ends early only when every link is back, or the operators end the grace.

**Cost.** A shallow breach can wait up to 30 s where it did not.

**Test.** `a_top_up_has_its_30_s_although_an_earlier_grace_ends_meanwhile`.
