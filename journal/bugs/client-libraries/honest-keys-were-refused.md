# Honest keys were refused in four ways

**Found by** an independent check of the verifiers, with a lying gateway and a lying replica.

| When | What happened | Fix |
| --- | --- | --- |
| A retired ledger still ran, and the venue's keys came from a later repair | Every statement was `not_genuine`, for good | Other keys at a witness are no fault if the signer's own end of that link is frozen |
| One end had made its half of a repair | The same, until the other half | Nor if the two ends differ in their lane epoch. A forger could leave the witness out anyway |
| The venue's lineage began at an added link | A client that remembered earlier keys refused it for good | Such a lineage counts as a repair's does. The memory keeps the retired keys too, and refuses any lineage through them that misses the latest |
| No linked ledger ran version 4, or the link was down or frozen | Every first read through a gateway failed | Three of the ledger's own replicas can confirm its keys. Python reaches no replicas, and still fails |

**Not fixed.** A ledger that has heard nothing since a rotation confirms the retired keys, so their thief can pass a forgery with only that witness.
A state does not say when its ledger last heard from a peer, and a bound on that would make a dark link change verdicts. The manual states the limit, and
`a_ledger_that_has_been_cut_off_since_a_rotation_does_not_confirm_the_retired_keys` is expected to fail.

**Tests.** `a_retired_ledger_that_has_the_venues_old_keys_does_not_make_a_statement_a_forgery`, `half_a_repair_leaves_the_verdict_open`,
`remembered_keys_outdate_earlier_ones_but_not_those_of_a_link_that_was_added_since` and `the_replicas_confirm_their_keys_if_no_linked_ledger_runs_version_4`.
