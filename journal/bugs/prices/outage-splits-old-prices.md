# An outage split prices that turned old together

**Found by.** An independent test of version 5's money rules.

**How it showed.** The source stopped, and the venue 8 s later. The prices returned 1 s apart, and a hedger worth $99,730 was bankrupted.

**Cause.** One price was dated from before the outage, and the other from its end.

**Fix.** An outage does not count toward the time between them.

**Cost.** A feed that died within 10 s of running time before an outage is waited for again.

**Test.** `nor_if_one_turned_old_just_before_an_outage`.
