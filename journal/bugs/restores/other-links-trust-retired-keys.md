# After a repair, other links went on trusting the retired keys

**Found by** a reading of the fix in [retired-keys-come-back.md](retired-keys-come-back.md).

**How it showed.** A repair of one link retired the venue's keys. Its other links signed with them, and their peers took them, until somebody ran a rotation.

**Cause.** A repair changed one link only.

**Fix.** From version 3 the venue's half hands every link that is not frozen, and uses a retired key, over to the repair's keys. If the old keys are lost, that
link could sign nothing anyway. A restored venue's links are frozen, so it can still give the same cards to each repair.

**Cost.** At first it [broke the repair of several links](repair-of-one-link-breaks-anothers.md) with the same cards.

**What failed on the way.** Nothing.

**Test.** `a_repair_hands_the_other_links_over_to_its_keys` in the ledger crate.
