# An outage of the venue and one of a link share a seizure window

**Found by.** It was noted as a cost of [sealed claims](../../sealed-claims.md).

**How it showed.** The venue was down for 16 minutes, and a debtor's link stayed dark for 16 more. The seizure was late, although neither outage lasted the window of 30.

**Cause.** The lien's ledger heard nothing for 32 minutes.

**Fix.** [Overtime](../../overtime.md). The outages must now add up to the overtime and a window. No rule can do better than some such bound, since a lien goes home without the venue's consent.

**What failed on the way.** Ending each link's grace as soon as it is back was built. It closes a solvent trader whose replacement lien waits on a slower link, and fails `r_a_replacement_locked_while_the_venue_was_down_keeps_the_position`.

**Test.** `a_long_outage_of_the_venue_and_then_of_a_link_free_no_debtor`. `a_moment_between_those_two_outages_collects_the_debt` shows the bound.
