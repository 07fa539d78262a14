# An outage of the venue and one of a link share a seizure window

**Found by.** It was noted as a cost of [sealed claims](../sealed-claims.md).

**How it showed.** The venue was down for 16 minutes, and a debtor's link stayed dark for 16 more. The seizure was late, although neither outage lasted the window of 30.

**Cause.** The lien's ledger heard nothing for 32 minutes.

**Fix.** None is possible for that case. A claim gives credit until a window is left, so a debt can arise then, and the lien goes home unless a seizure arrives within the window. It does not matter whose fault stops the seizure.
Lapsing sooner is only a longer window, which a third outage defeats. One round trip between the two outages collects the debt.

What remains is a loss that arises in the grace, after such a round trip. A link that is back stays excused for up to 3 minutes while another is not, and if it goes dark in that time, its lapsed claims are still relied on.

**What failed on the way.** Ending each link's grace as soon as it is back was built. It closes a solvent trader whose replacement lien waits on a slower link, and fails `r_a_replacement_locked_while_the_venue_was_down_keeps_the_position`.

**Test.** `an_outage_of_the_venue_and_then_of_a_link_free_no_debtor` is expected to fail. `a_moment_between_those_two_outages_collects_the_debt` shows the bound.
