# A keeper topped up twice after a lost answer

Found by an independent test of a trading firm's work.

**How it showed.** A top-up ran and its answer was lost. The keeper met the same shortfall from a second asset.

**Cause.** It took an unknown outcome for a refusal, and went on from a reading that was 12 s old.

**Fix.** Each top-up is decided from a new reading, and counts until the liens and claims show what became of it.

**Cost.** The liens are read until then, for up to 20 s.

**Test.** `a_top_up_with_an_unknown_outcome_is_not_made_again_from_another_asset`.
