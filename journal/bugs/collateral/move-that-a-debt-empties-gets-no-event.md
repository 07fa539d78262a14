# A move that a debt left nothing for got no event

**Found by.** Reading the code.

**How it showed.** The seizure before a move took the whole claim. If the lien lived on, its owner saw neither a transfer nor a refusal.

**Cause.** The release had succeeded with an amount of zero, so the venue sent no drop and no refusal.

**Fix.** From version 5 it sends `release_refused` with `unknown_lien`, which is also what a move gets when its lien ends.

**Cost.** This refusal follows a seizure. If the lien ends too, there can be two events for the move.

**Test.** `a_move_whose_whole_claim_pays_a_debt_is_refused`.
