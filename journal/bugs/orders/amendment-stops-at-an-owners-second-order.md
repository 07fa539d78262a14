# An amendment stopped at an order that its own first fill had left spared

**Found by.** The independent attempt to break the money fixes, script `amendment-stops-at-an-owners-second-order`.

**How it showed.** A short whose link had just gone stale had a reduce-only bid and then an ordinary one. An ask that was amended across both filled the first, and its rest was cancelled.

**Cause.** A gap in [an earlier fix](amendment-counts-one-position-twice.md). Before any fill the second bid needed no margin, as it closed the position. The look ahead
allowed only for second orders that passed because they reduce.

**Fix.** Any second order of one account is taken to be spared, if it could be.

**Cost.** While a link or a price is awaited, an amendment that would meet two orders of one account is refused, and may be retried.

**What failed on the way.** Nothing.

**Test.** `an_amendment_is_refused_if_its_first_fill_would_leave_a_makers_next_order_spared`.
