# Lost proceeds hide behind an open loss

**Found by.** An independent test of version 5's money rules.

**How it showed.** Of equal gains, a trader gave $0 and its twin $1,490.

**Cause.** Proceeds are cut to the greater of cash and balance, and cash includes what was seized for an open loss.

**Fix.** None yet.

**Cost.** None.

**Test.** None yet.
