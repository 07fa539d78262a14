# `differences` omitted a lost top-up that a later one made up for

**Found by.** The journal, and the independent check of known faults, script `known/j20-differences-omit-top-up`.

**How it showed.** After a collateral ledger's restore, a second top-up of the same size hid the lost one, and the statement agreed. A
seizure in flight could hide it too. No money was lost.

**Cause.** A statement gave each lien only as it was at the repair, and the venue compared that with the claim alone.

**Fix.** A restored ledger adds up each lien's top-ups until its link is repaired, and states the sum as a `Locked`, which a venue of
version 2 passes over. The venue compares the lien without it with the claim and its seizures in flight.

**Cost.** Both ends store those sums. They are stated once, so if that statement is refused, only its own list has such a loss.

**What failed on the way.** Applying the later top-ups as they arrive would count credit that no lien backs until the statement ends.
Stating the lien as it was at the restore could liquidate its owner in between.

**Test.** `a_lost_top_up_is_listed_even_if_a_later_one_makes_up_for_it`,
`a_lost_top_up_is_listed_even_if_a_seizure_in_flight_makes_up_for_it`, and `a_lost_top_up_that_a_later_one_hides_is_a_loss` in the audit.

**Still open.** If a repair is started again before the venue has the first statement, no list shows a lost top-up that a later one hides. The claims and
liens are still right. Keeping the sums until the venue acknowledges a statement was tried. It lists that loss, but if the venue applied the first
statement and its acknowledgement never arrived, it lists a loss that did not happen. The collateral ledger cannot tell those two cases apart, and the venue cannot
tell old sums from new without a new message, which version 2 could not read. `a_hidden_top_up_is_listed_by_a_repair_that_was_started_again` is expected
to fail, and `a_second_repair_takes_no_top_up_for_lost_that_the_first_has_booked` failed in that attempt.
