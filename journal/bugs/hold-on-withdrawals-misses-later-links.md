# The hold on withdrawals misses a forgotten ledger and a late activation

**Found by.** An independent test of repairs.

**How it showed.** Cash was paid twice when its first payout was on a ledger added after the backup, and when version 5
was activated after a link was suspended or between two links' repairs.

**Cause.** `unrepaired` is filled only as the hold begins, from the links that the backup knows. A statement under
version 4 records no shortfall.

**Fix.** In part. A restored venue notes every closed link throughout its hold and at the activation, and any link that
freezes before it is heard. An activation between repairs records shortfalls from each link's last statement.

**What remains.** The venue cannot know of a ledger that its backup lacks, so it pays between the end of its hold and that
ledger's suspension. Adding and suspending the ledger after the venue's half of the first repair, and before the other
half, leaves no gap. Nothing enforces that order.

**Orders tried.** Through the command line, on version 5, with five replica processes for each ledger and a running relay.
Ferrow joined after the backup, and a trader was paid $2,900 there. From the restore on, she asked for it again on
Saltmarsh about nine times a second, and each step was followed by a wait of at least 4 s. Except where refused, each
run went on to list Ferrow's asset and repair the remaining links.

| Order | Paid in all |
| --- | --- |
| Venue's half, add and suspend Ferrow, Saltmarsh's half (two runs) | $2,900 |
| The same, with Saltmarsh suspended first | $2,900 |
| The same, with a second link in the backup that is then repaired, or suspended (a run each) | $2,900 |
| Both halves, in either order, then add and suspend (a run each) | $5,800, and a shortfall of $2,860.45 |
| Suspend Saltmarsh, and add with no half run | `add-ledger` is refused with `awaiting_repair` |

After each safe run a release went through, and `audit` and `backing --full` passed. Not tried: two forgotten ledgers,
a stopped relay, and version 4, which has no wait for a suspended link. The runbook's test finishes the first repair before it adds the ledger, so
it does not guard the safe order.

**Design for a safe default (not built).**

1. `plan-repair` puts the number of ledgers in its deployment file into the venue's half. `propose` and `sign` refuse a
   half with fewer than their own file has. Stored `Repair` commands must still decode, so this is a new operation, which
   a restored venue requires from version 5.
2. That half adds each ledger number that the venue lacks to `unrepaired`, which already holds withdrawals. A statement
   or `accept-shortfalls` clears it as now, so a ledger that is gone cannot hold them for good. Only the first half after a
   restore, or one with a higher number, adds any, so that a later repair does not undo an acceptance.
3. `shortfalls`, `doctor` and the audit must allow for a number with no link, and the money search needs such a restore.

Either order of the halves is then safe. Withdrawals wait longer, and the gap stays if every signer's file is as old as the backup.

**Test.** `an_activation_in_the_middle_of_the_repairs_holds_withdrawals`, `nothing_leaves_while_a_ledger_that_was_added_again_is_suspended`.
Expected to fail: `nothing_leaves_before_a_forgotten_ledger_is_added_again`.
