# A replaced float marked withdrawals as paid, and blocked its successor

**Found by** an independent test of [the handover](old-float-pays-a-refunded-withdrawal.md), before its release. Thieves pointed the old Safe at their own code. A week after the change it logged a user's withdrawal as paid, and moved one raw unit to themselves. By saying that it needed no signature, it also kept signers from ever signing for the new float.

**Cause.** The handover believed a contract that is replaced because it was stolen, and lasted until the next withdrawal had run.

**Fix.** Signers ask for an empty first transaction of the new float at once, which ends the handover. A replaced float's payment counts only if the token logs the whole amount to the payee. It needs a signature from the ledger to be waited for, and is waited for 7,200 blocks at most. Those two limits have since been narrowed to a float that was [tampered with](../../a-floats-word.md).

**What is left.** Until that first transaction is final, thieves can have a waiting withdrawal refunded, which costs its owner the fee.

**Test.** `a_new_float_starts_with_no_withdrawal`, `a_replaced_float_that_never_runs_its_payment_is_given_up_only_if_it_was_tampered_with` and `a_payment_takes_no_success_from_one_inside_it_or_from_a_tampered_floats_word`.
