# An amendment that met a spared maker lost its order

**Found by.** The independent attempt to break the money fixes, script `amendment-is-cancelled-by-a-failover`.

**How it showed.** Just after a change of leader, amended asks were gone, with nothing filled and no refusal.

**Cause.** The old order was closed before the new one met the book, where it stopped at a maker whose link was awaited.

**Fix.** An amendment first looks for a maker that can fill, as a post-only order does, and is refused if it would stop before one.
It is also refused if its own side fails at that fill. While any maker may be spared, it looks at all that it would meet.

**Cost.** An amendment that crosses judges its first maker three times. While makers are spared it can meet only half as many.

**What failed on the way.** The first fix judged only the first maker. The independent check of recorded requests (`amendment-loses-its-order`) then lost
an order that filled a little before a spared maker, and one that the open-interest cap stopped.

**Test.** `an_amendment_that_meets_a_spared_maker_is_refused_and_leaves_its_order`,
`an_amendment_that_would_fill_in_part_before_a_spared_maker_is_refused_whole`, `an_amendment_that_the_open_interest_cap_stops_is_refused_and_leaves_its_order`.
