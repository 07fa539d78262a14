# An amendment that met a spared maker lost its order

**Found by.** The independent attempt to break the money fixes, script `amendment-is-cancelled-by-a-failover`.

**How it showed.** Just after a change of leader, amended asks were gone, with nothing filled and no refusal.

**Cause.** The old order was closed before the new one met the book, where it stopped at a maker whose link was awaited.

**Fix.** An amendment first looks for a maker that can fill, as a post-only order does, and is refused if it would stop before one.

**Cost.** An amendment that crosses judges its first maker twice.

**What failed on the way.** Nothing.

**Test.** `an_amendment_that_meets_a_spared_maker_is_refused_and_leaves_its_order`.
