# A what-if spared a dark ledger sooner than the venue does

**Found by.** The independent tool `history/tools/forecast.py`, run on version 3 of the rules.

**How it showed.** With a jump in prices and `--dark`, three of 25 accounts ended otherwise than forecast. All agreed if the link was stale
before the jump.

**Cause.** The scenario made the link stale in its first block. That matters now that seizures take from stale links last.

**Fix.** The link stays fresh for `stale_after`, with no proofs passing.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_what_if_seizes_from_a_ledger_that_has_only_just_gone_dark_as_the_venue_does`.
