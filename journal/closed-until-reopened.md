# A restored ledger stays closed until it is reopened

## The problem

Up to version 5, a restored ledger opened piece by piece, under five separate rules:

| Rule | What it missed |
| --- | --- |
| Each link was *held* until it was repaired or suspended, and the venue paused while any was | Links that the backup lacked, and links that operators suspended only to let a lost asset get a price |
| The venue noted unrepaired links, and held withdrawals for them | Trading and liquidation |
| The venue's half of a repair counted the ledgers, in spare bytes of its basis | A venue whose other ledgers were all off, since it could run no half |
| A collateral ledger refused transfers whose deadline was within a minute of the restore | Orders, payouts, releases, top-ups and approvals |
| It refused mints until its repair, and transfers for twice `stale_after` | Nothing, but they were two more cases |

On real processes, with default settings and every step of the runbook, a trader with $40,000 of credit [lost its position](bugs/restores/restored-venue-trades-before-its-last-repair.md).
An order that lost blocks had refused [could run](bugs/restores/restore-runs-a-refused-command.md) if the repair ended within its deadline.

## The design

The ledger's frame has one flag. A restore sets it, and only the operators' `Reopen` clears it. One list, `Action::while_closed`, says what runs meanwhile.
[The protocol](../docs/protocol.md#after-a-restore) has the list and the conditions.

| Choice | Alternative | Why not |
| --- | --- | --- |
| The operators reopen | Open by itself after the last repair and a minute | The ledger cannot know that its backup lacks a ledger, or that operators still have lost changes to make again |
| Only the restored ledger closes | Close the venue for any restore | That would stop liquidations on the collateral of every other ledger |
| Top-ups and extensions run after the first minute | Refuse them until the reopening | A repair can take hours, and liens would expire. Before that minute, one that was refused could run |
| Only on an owner's own liens | Also fund sub-accounts | That moves units which the restore may have revived to another key |
| A trade's cancels run, and its other instructions are refused | Refuse a mixed trade whole | A maker that only sends cancel-and-replace would keep the backup's orders until the venue opened |
| An abandoned link still holds withdrawals, until its repair or `accept-shortfalls` | Let abandoning accept what it hides | Operators would have to choose between a closed venue and paying cash twice |
| Shortfalls keep their own hold | Stay closed until they are decided | That can take hours, and trading does not make them worse |
| A ledger that a closed venue adds starts frozen | Have operators suspend it, as before | It was a step that they could forget. A frozen link also needs no sound keys, which ends [another bug](bugs/restores/restored-venue-cannot-add-a-ledger.md) |
| `submit` checks the conditions, and waits out the minute | Have the ledger forget an early refusal, so that the same proposal can be sent again | Refusals are final everywhere else, and anyone could have sent it later |
| The refusal is the existing `paused` | A new code | Every client already retries it, and released ones can decode it |

**Backups from before version 6** must replay and go on under their own rules, so they cannot be closed by the restore. Activating version 6 closes a ledger that is still held, or whose waits have not passed.
The second condition matters because the bar on transfers would otherwise end early. The operators' commands refuse to repair or suspend a link of a held ledger until then. The ledger itself does not, so the commands of 0.4.0 can still open it the old way.

## Clocks that were ahead

If the lost blocks' clocks were ahead, their commands have deadlines beyond the wait. The restored ledger cannot know how far, so the command must say which history it is for.

| Option | Verdict |
| --- | --- |
| Wait longer | Any wait is too short for some clock |
| Move the restored ledger's clock far ahead | It would misdate every later record, and end every approval and order that has an expiry |
| Take the lost clock from the peers' last checkpoints | It misses clocks that went wrong while the links were down, and the wait could be a year |
| After a restore, every command must name it | That shuts out every released client for good. Each new one needs one more read before its first command |
| A client that sees the clock ahead of its own names a term in its request id | **Chosen.** All three clients already make a signed read in just that case, and it has the term. No format changes, and nothing changes while clocks agree |

It does not help a released client, or one whose own clock is as far ahead. A Rust client of the replicas now makes that read too. One that has only a certified state to prove the clock has no term to name.

## What it costs

- One more proposal. A scripted failover took 25 to 33 s, and now takes until 60 s after the restored replicas' first block.
- An override closes its ledger too, since it may lose blocks.
- No maker can quote while the venue is closed, so its books are the backup's when it opens. Under version 5, resting orders were accepted.
- A venue that is reopened without a switched-off ledger needs `accept-shortfalls` as well, even if that ledger was retired and empty. The rule that excused such a ledger is gone.

## Testing it

The wait comes from the longest deadline, which no setting shortens. Tests on fake clocks step over it. Those on real processes wait only if they test what follows the reopening.

A simulated storm lasts 6 to 14 s, so a restored ledger would be closed for the rest of every storm, and the run would be five times as long.
So in eight seeds of nine, every simulated machine sleeps through the wait, and the storm then goes on. The ninth waits with all machines running.
