# An amendment that the open-interest cap stopped lost its order

**Found by.** The independent check of recorded requests, script `amendment-loses-its-order` with `CASE=cap`.

**How it showed.** At a full cap the answer was `placed`, with nothing filled and nothing open. A refusal would have left the order as it was.

**Cause.** The [look ahead](amendment-lost-at-a-spared-maker.md) judged only the maker, and never the amendment's own side.

**Fix.** It is refused if its own side fails at its first fill, judged as if the old order reserved no margin.

**Cost.** One more margin check for an amendment that crosses.

**What failed on the way.** Nothing.

**Test.** `an_amendment_that_the_open_interest_cap_stops_is_refused_and_leaves_its_order`, and `an_amendment_that_crosses_may_use_the_margin_of_the_order_that_it_replaces` for the opposite error.
