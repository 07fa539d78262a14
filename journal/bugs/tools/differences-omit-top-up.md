# `differences` omitted a lost top-up that a later one made up for

**Found by.** The journal, and the independent check of known faults, script `known/j20-differences-omit-top-up`.

**How it showed.** After a collateral ledger's restore, a second top-up of the same size hid the lost one, and the statement agreed. A
seizure in flight could hide it too. No money was lost.

**Cause.** A statement gave each lien only as it was at the repair, and the venue compared that with the claim alone.

**Fix.** A restored ledger adds up each lien's top-ups until its link is repaired, and states the sum as a `Locked`, which a venue of
version 2 passes over. The venue compares the lien without it with the claim and its seizures in flight.

**Cost.** Both ends store those sums.

**What failed on the way.** Applying the later top-ups as they arrive would count credit that no lien backs until the statement ends.
Stating the lien as it was at the restore could liquidate its owner in between.

**Test.** `a_lost_top_up_is_listed_even_if_a_later_one_makes_up_for_it`,
`a_lost_top_up_is_listed_even_if_a_seizure_in_flight_makes_up_for_it`, and `a_lost_top_up_that_a_later_one_hides_is_a_loss` in the audit.

## A repair that is started again

**How it showed.** Version 3 states the sums once. If that statement never arrived or was refused, the next list lacked the loss. So did the first list, if the
later top-up followed a suspension, or a second restore followed it. The claims and liens were still right.

**What failed.** Keeping the sums until the venue acknowledges a statement is not enough. If the venue applied the first statement and its acknowledgement never
arrived, the second lists a loss that did not happen. Only the venue can tell those cases apart.

**Fix.** From version 4 the collateral ledger counts top-ups from a restore until a statement is acknowledged. A sum that the venue may have heard of goes in
`StatedTopUps`, with the epoch of the first repair that could have brought it. The venue stores the epoch of the last statement that it applied, and ignores sums up to that.
Naming the restore's stamp instead was considered. The venue would then need a new message in the first statement too, whereas both ends know the epoch already.

**Limit.** Both ends must run version 4 or later, since version 3 must replay as it ran. Otherwise the sums are stated once, as before.
A collateral ledger of version 4 also needs the venue's proof of its version in the backup. From version 5 it always sends the sums, which an older venue skips.

**Test.** The venue's `repair/top_ups.rs`, and in the audit `a_hidden_top_up_is_one_loss_however_often_the_link_is_repaired` and
`a_second_repair_that_omits_or_invents_a_top_up_is_caught`.
