# `differences` omits a lost top-up that a later one makes up for

**Found by:** the journal, and the independent check of known faults, script `known/j20-differences-omit-top-up`.

**How it showed:** After a collateral ledger's restore, a second top-up of the same size hides the lost one, and the statement
agrees. The lost units are their owner's free funds, so no money is lost.

**Cause:** A statement gives each lien only as it is at the repair.

**Fix:** Not fixed.

**Cost:** None.

**What failed on the way:** Three designs were worked through, and none was built. Sending the later top-ups ahead of the
statement needs somewhere to keep them at the venue, whose stored layout cannot change. Applying them as they arrive counts credit
that no lien backs until the statement ends. Stating the lien as it was at the restore, with the top-ups after it, can liquidate
the owner in between, and puts them through the supply cap.

**Test:** `a_lost_top_up_is_listed_even_if_a_later_one_makes_up_for_it` in crates/rules/venue/tests/repair, which is expected to
fail.
