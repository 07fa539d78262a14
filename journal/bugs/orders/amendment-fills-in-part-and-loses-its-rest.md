# An amendment that filled a little before a spared maker lost its rest

**Found by.** The independent check of recorded requests, script `amendment-loses-its-order`.

**How it showed.** The venue's leader was killed. An ask of 1 was repriced, filled 0.01, and met a maker whose link was awaited. The other 0.99 was cancelled.

**Cause.** A gap in [an earlier fix](amendment-lost-at-a-spared-maker.md), which looked only at the first maker.

**Fix.** While any maker may be spared, an amendment looks at all that it would meet, and is refused whole if it would stop at one.

**Cost.** While makers are spared it can meet only half as many.

**What failed on the way.** Nothing.

**Test.** `an_amendment_that_would_fill_in_part_before_a_spared_maker_is_refused_whole`.
