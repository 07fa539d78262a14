# A reducing amendment lost its rest to a change of leader

**Found by.** Reading the code.

**How it showed.** While its owner's link was awaited, an amended order filled once at the mark. Its next fill, far from the mark, needed the link, and its rest was cancelled.

**Cause.** An amendment [looks ahead](amendment-lost-at-a-spared-maker.md) at every maker while links are awaited, but judged its own side only at the first.

**Fix.** It judges its own side at each, and is refused whole if that fails for a reason that would spare a resting order.

**Cost.** One more margin check for each maker, only while makers are spared.

**What failed on the way.** Nothing.

**Test.** `a_reducing_amendment_that_its_own_awaited_link_would_stop_is_refused_whole`.
