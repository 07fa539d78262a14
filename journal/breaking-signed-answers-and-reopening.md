# Trying to break signed answers and reopening

An independent test of [signed answers](signed-answers.md) and of [closing a restored ledger](closed-until-reopened.md), on real processes in a test build.

## What broke

| Promise | What happened | Now |
| --- | --- | --- |
| A command's result rests on a signature | CCXT's `edit_order` returned the gateway's report of the order. A resting order came back as cancelled, under another id | The report is used only if it agrees with the signed edit and its signed result |
| After CCXT's `RequestTimeout`, the order cannot run | The wait followed the gateway's clock, which may be 5 s ahead. A proxy added 4.8 s, held the order, and placed it after the error | The wait also follows this machine's clock, by up to `clock_skew_max` |
| A gateway can only delay or drop a read | A read with no `text` and no `path` ended a Node process, by an unhandled rejection | It is a `FalseAnswer` |
| A command that lost blocks refused never runs | The lost blocks' clocks were 130 s ahead, and the restored replicas' were right. A refused order ran 70 s after the reopening | A client that sees such a clock [names the term](closed-until-reopened.md#clocks-that-were-ahead) |

The last needs clocks that were ahead by more than the time between the refusal and the restore. The restored ledger cannot know the lost stamps, so no wait cures it.

## What held: answers

A proxy stood between each client and a real gateway. It also answered the outcome route with another command's signed outcome. The payee's balance showed what had run.

| Client | Lies | Result |
| --- | --- | --- |
| Python over HTTP and WebSocket, and TypeScript | 21 about a transfer: another command's receipt, changed text, no signature, the proxy's own key with its own list of replicas, false fields beside true text, no answer, and 11 unsigned refusals | The truth, or `OutcomeUnknown` |
| The same | 8 about a read: an old answer, `committed` in place of `linearizable`, another account or ledger, changed text, no signature, its own key, and an unsigned refusal | `FalseAnswer` or `Unreachable` |
| Python with a fingerprint | Each of the 112 values in the gateway's copy of the deployment file, changed in turn | None was accepted |
| The command line, with no way to the replicas | 8 about a transfer, including an old list of replicas and a clock 50 s ahead | The truth, or exit status 4 |
| The same | An old signed read, given to `account`, `collateral`, `markets`, `book`, `status`, `extend --all`, `release --all`, `sub-account list`, `keeper revoke` and `keeper run` | Each failed |

On an honest cluster, Python and the command line made 1,550 calls with the founding file or its fingerprint. Meanwhile each ledger's leader was killed twice, a new replica took a seat and then led,
the gateway restarted, and two replicas of each ledger were killed together. No call failed, and the payee had one unit for each transfer.
With the venue's leader paused for 95% of the time, Python sent 9,000 trades: 1,487 ran, 7,511 expired, 2 were shed, and none was unknown. Heavy shedding was not reached.

The page was only read. It takes markets, positions and orders from signed reads, and prices from feeds. A price that is clicked in the book is filled into the ticket, where the trader sees it.

## What held: restores

`tidewater audit` was clean after each of these.

| Restored | Tried | Result |
| --- | --- | --- |
| The venue, repaired at once, with prices 6% lower | Orders, an amendment beside a cancel, releases at both ends, a move, a payout, a debt's payment, a draw, a delisting, a due stop, an account in breach, and a restart of all five | No position, balance or claim changed until it was reopened |
| A collateral ledger, and again from a backup made while it was closed | Transfers, locks, mints, gifts and releases, before and after the first minute | Refused. Top-ups and extensions ran only after that minute |
| Both of those | Six commands that lost blocks had refused, with deadlines of nearly a minute | None ran |
| The venue, from a backup by 0.4.0 that lacked a ledger | Repairing and reopening before the activation, and reopening or abandoning before the ledger was added | Refused, with the missing step. The trader kept its position |
| A collateral ledger, from a backup by 0.4.0 | The runbook | Closed from the activation until it was reopened |
| The venue, with one ledger switched off | `--abandon`, and a later repair | It traded, and released nothing until the repair |

A release at an open venue does free units on a closed collateral ledger once their link is repaired, since proofs run. The units cannot be transferred until it is reopened.

## The replaced tests

| Change | Verdict |
| --- | --- |
| The command line has three failover cases, and had four | As strict. A process has no later call to take elsewhere, and the library runs that case with and without trust |
| False prices, names and balances now expect a refusal | As strict about what is signed or spent. The honest paths have other tests |
| Five tests use `--trusts-gateway` | Their lies only set up a state for the keeper or the display, and a checking client would refuse them before it reached that code |
| The revocation on a dark link lost its lie | Weaker, so a new test hides the keepers again |
| The test of a replica that lies about balances was deleted | The command line used to prove its reads from replicas too. It now believes one replica, which [the guarantees](../docs/guarantees.md#who-is-trusted-for-what) allow |
