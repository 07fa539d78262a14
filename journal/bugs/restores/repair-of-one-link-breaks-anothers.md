# The repair of one link used up the epoch of another's

**Found by** an independent tester of the core's fixes, script `repair-of-one-link-breaks-anothers`.

**How it showed.** With two repairs under way, the venue's first half rotated the other link, and its second half was refused. With the same cards for both, the peer
took the old lanes for the new, and froze.

**Cause.** The [rotation](other-links-trust-retired-keys.md) takes the next epoch, which is the one that `plan-repair` had chosen.

**Fix.** A plan's epoch is 100 above the link's. An open link that another's repair has handed over to its keys may keep them in its own repair. That trusts no
key which the link does not trust already. A collateral ledger cannot tell why the venue's keys changed, so there any handover will do, and the venue's half decides.

**Cost.** Epochs are larger. A link that freezes after the handover needs new cards.

**What failed on the way.** At first the same cards worked only if every link had been suspended beforehand, which the release had not needed.

**Test.** `two_open_links_are_repaired_with_the_same_cards` and `a_link_keeps_no_keys_in_a_repair_that_it_was_suspended_or_rotated_with` in the ledger crate.
