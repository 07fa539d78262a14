# Revived units move while a gate is spending

**Found by** an independent test of the vault's fixes.

**How it showed.** A redemption got its slot in lost blocks, and the operators accepted that debt. They reopened the ledger without the gate, in `spending`. The owner moved the revived units, and the lost payment then ran. She had 2,000 of 1,000, and the reserve was 1,000 short.

**Cause,** from reading. `has_unread_payments` is false in `Spending`, and `require_unrevived` holds nothing there.

**Fix.** None: this is open. [The decision](../../recovering-an-open-gate.md) names the risk. These were weighed, and not built:

- Holding every transfer during `spending`. That stops all holders after any restore, and the debtor can still lose a revived lien to a second key at the venue, [as before](revived-units-move-on-an-open-ledger.md).
- Holding only the owners that `restore` names. It has the same way out.
- Booking the named debts before the reopening, and refunding those whose slots are spent on nothing. That would be a whole fix. But only `restore` knows them, so it needs a new operation. The same list would end [charging a theft to a bystander](restore-charges-a-theft-to-a-bystander.md).

**Test.** `units_whose_lost_payment_may_still_run_do_not_move_on_an_open_ledger`, which is expected to fail.
