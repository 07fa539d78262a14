# Repairs with separate cards left the venue with two sets of keys

**Found by** an independent test of the operators' tools.

**How it showed.** After a restore, each of two links was repaired with ten new cards. `backing` was then `unproven` for good, and the first link died once the old key files were deleted.

**Cause.** A repair handed over only the links whose keys it retired. The first link's keys were not those that the second repair retired.

**Fix.** From version 5 a repair hands over every link that is not frozen. That can retire the keys of a repair whose other half has yet to run. So `plan-repair` and `repair-link` accept that half, if only repairs have handed the link over since.

**Cost.** One more handover on each such link. A venue that has two sets already [gets one at the activation](repairs-of-version-4-stay-unprovable.md).

**Test.** `a_repair_hands_over_a_link_whose_keys_it_does_not_retire`, `a_restored_venue_whose_links_are_repaired_with_separate_cards_has_one_set_of_keys` and `a_restored_venue_runs_every_half_with_separate_cards_before_any_peer_runs_its_own`.
