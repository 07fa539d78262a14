# An amendment reached a spared maker behind two orders of one account

**Found by.** The independent check of the money fixes, script `amendment-counts-one-position-twice`.

**How it showed.** A short of 1 had two reduce-only bids of 1, ahead of a bid whose link had just gone stale. An ask of 2 was amended across them. It filled 1, and its rest was cancelled.

**Cause.** A gap in [an earlier fix](amendment-lost-at-a-spared-maker.md). The look ahead judged each maker as if nothing had filled, so it counted on both bids and stopped short of the third.

**Fix.** It counts on only the first order of each account. That also covers an account whose first fill leaves it short of margin for the next.

**Cost.** While makers are spared, some amendments that would have filled are refused, and may be retried.

**What failed on the way.** Nothing.

**Test.** `an_amendment_counts_on_no_position_twice_to_keep_it_from_a_spared_maker`.
