# A replaced float paid a withdrawal that was refunded too

**Found by** [an independent check](../../breaking-the-vault.md), and listed as a known issue.

**Cause.** Signatures for the old float stay good, but its transactions were not read from the new float's first block on.

**Fix.** The old float's transactions still count as slots until the new float has run its first. Signers sign for the new one only when the old one cannot run the next slot, and that first transaction is an empty call, since thieves could move the slots under it.
They sign nothing in the 128 blocks before the change, so that no late signature completes a payment. `vault new-float` writes `handover = true`, so older changes of float are read as they were.

Signers at first gave the old float up after 7,200 blocks, so a day with no carrier was enough to pay twice. That limit now holds only for one that was [tampered with](../../a-floats-word.md).

**What is left.** Signers see only the signatures that the ledger has. If a restore or a change of the gate's keys drops some during the change, or whoever holds the old keys adds the missing ones, the old float can still pay from its own tokens, which count as lost.
With two keys lost, nobody can spend the old nonce. A payment whose signatures were dropped then looks like one that was never signed, which the new float must pay. Charging its owner afterwards would let the old keys' thieves name a bystander.

**Test.** `a_payment_that_was_signed_for_a_replaced_float_is_paid_once`, `a_replaced_float_uses_no_slot_once_its_successor_has` and `a_replaced_float_that_never_runs_its_payment_is_given_up_only_if_it_was_tampered_with`.
Expected to fail: `a_payment_whose_signatures_a_restore_lost_is_paid_by_one_float`.
