# A ledger that was cut off confirmed retired keys

**Found by** an independent check of the verifiers.

**How it showed.** A statement signed with three stolen, retired keys was called backed, if a linked ledger had not heard of the rotation. So was a proven read.

**Cause.** A linked ledger's word on a peer's keys had no date. Clients also went on taking the keys that they remembered whenever no linked ledger answered, which a gateway can arrange.

**Fix.** A certified state has each link's lag, so a confirmation is dated by the witness's own clock. A statement needs one from a link whose lag is within `stale_after`, for
both ends of each link, and is dated no later. Unconfirmed keys give `unproven`, and can no more accuse the venue than clear it. For a read, a confirmation ages as a proof does,
and remembered keys only refuse older ones.

**Cost.** Offline, an honest statement from a dark link looks exactly like this forgery, so it is `unproven` too. A reader that reaches three of the ledger's replicas has them
confirm the keys, so the metrics, the dashboard and `tidewater backing` still give a verdict. A reader with only a gateway cannot prove reads of that ledger meanwhile.

**Rejected.** The stamp of the peer's newest checkpoint would serve on a slow link too, but it is on the peer's clock, whose offset a forger chooses.

**What remains.** A thief who keeps every honest relay from a ledger, and feeds it checkpoints, holds keys that are still in force on that link.

**Tests.** `a_ledger_that_has_been_cut_off_since_a_rotation_does_not_confirm_the_retired_keys` and the two after it, `while_a_link_is_dark_only_a_ledgers_replicas_can_confirm_its_keys`,
`test_known_keys_are_taken_only_while_a_linked_ledger_has_recent_news`, and three published vectors.
