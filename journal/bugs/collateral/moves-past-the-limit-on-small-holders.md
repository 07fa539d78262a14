# Moves passed the limit on small holders

**Found by** reading the rules for sub-accounts. It was never released.

**How it showed.** Moves that waited together were each allowed the last place under the limit. A parent could also empty the destination while a move waited, and so make small holders without end.

**Cause.** The limit was checked only when a move began.

**Fix.** It is checked again when the drop arrives. The units then stay free with the source, whose feed gets `release_refused`.
The limit of 50,000 liens for an owner is not checked again, since the waiting moves can pass it by at most 10,000.

**Test.** `a_move_that_would_now_make_one_small_holder_too_many_leaves_its_units_free`.

**Second fix.** From version 5 the limit on liens is checked again too. The test is `a_move_to_an_owner_that_has_since_reached_the_limit_of_liens_leaves_its_units_free`.
