# The hold on withdrawals misses a forgotten ledger and a late activation

**Found by.** An independent test of repairs.

**How it showed.** Cash was paid twice when its first payout was on a ledger added after the backup, and when version 5
was activated after a link was suspended or between two links' repairs.

**Cause.** `unrepaired` is filled only as the hold begins, from the links that the backup knows. A statement under
version 4 records no shortfall.

**Fix.** A restored venue notes every closed link throughout its hold and at the activation, and any link that
freezes before it is heard. An activation between repairs records shortfalls from each link's last statement.

The venue cannot know of a ledger that its backup lacks, so its half of a repair now counts the ledgers in the proposer's
deployment file. It holds withdrawals for each that it has no link with, and accepts no shortfall until they are added again.
`sign` and `submit` refuse a half that counts fewer than their own file. Version 4 has no such hold, so `propose` asks for the activation first.

| Option | Why not |
| --- | --- |
| A safe order in the runbook | Running both halves first paid $5,800 for a gain of $2,900, and the other party chooses when its half runs |
| A new operation for the half | Released clients and relays follow keys through `repair_link`, and could not decode another |
| A separate confirmation after every restore | It rests on the same file, and would stop withdrawals after each restore that follows the released runbook |
| Collateral ledgers remember the count | One that is dark, restored or on version 4 would not |
| **The count in the unused bytes of the proposal's basis** | Chosen. The operators sign it, and no layout changes |

**Cost.** A restored venue of version 5 refuses a half from 0.3.0's `propose`. A forgotten ledger that is off for good must still be added again.

**Since version 6,** the count is in the proposal that [reopens](../../closed-until-reopened.md) the venue, and the hold is for the links that it abandons.

**Since 0.6.0,** `restore` asks the venue's observers how many ledgers it had, and refuses a file that lacks one. The leader refuses a reopening that counts fewer than its own file.

**What remains.** If no observer answers, and the files of the leader and of every operator lack the ledger, the venue opens without it. Nothing that is left at the venue then knows of that ledger.

**Test.** `nothing_leaves_before_a_forgotten_ledger_is_added_again`, `no_order_of_the_operators_steps_pays_before_a_forgotten_ledger_is_decided`,
`an_activation_in_the_middle_of_the_repairs_holds_withdrawals`, and on real processes `a_venue_restored_from_before_a_ledger_joined_gets_its_liens_and_seizures_back`.
Expected to fail: `nothing_leaves_although_the_operators_have_forgotten_the_ledger_too`.
