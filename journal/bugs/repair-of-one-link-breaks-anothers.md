# The repair of one link used up the epoch of another's

**Found by** an independent tester of the core's fixes, script `repair-of-one-link-breaks-anothers`.

**How it showed.** With two repairs under way, the venue's first half rotated the other link, and its second half was refused. With the same cards for both, the peer
took the old lanes for the new, and froze.

**Cause.** The [rotation](other-links-trust-retired-keys.md) takes the next epoch, which is the one that `plan-repair` had chosen.

**Fix.** A plan's epoch is 100 above the link's.

**Cost.** Epochs are larger. A half with the same cards is still refused unless its link was frozen first, as the runbook says.

**What failed on the way.** Nothing.

**Test.** The repairs in crates/tidewater/tests/tidewater/operating check the epoch. None runs two at once.
`two_open_links_are_repaired_with_the_same_cards` in the ledger crate is expected to fail.
