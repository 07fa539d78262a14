# Paying only what a restore cannot lose

## The problem

A gate's recovery rebuilds lost blocks from the outside's log, which has deposits and payments and nothing else. An independent test found [three](bugs/restores/restore-loses-a-payment.md) histories in which that charges a bystander, and [one](bugs/restores/second-restore-pays-the-same-units-twice.md) that pays twice.
Each better guess was one more rule, and a lost transfer cannot be guessed at all. Only a vault's signers could wait for a copy, and only with `--standby`.

## Where to wait

Every deployment has two observers, which tell each replica twice a second what they have synced. The first three options were not built.

| Option | Why not |
| --- | --- |
| Signers read the observers' metrics, as they do a standby's | That port need not be open to them. A custodian's bridge would not wait unless its author added the same code |
| The rules issue a slot only once a block says that a copy has the redemption | It needs a new field in blocks, and protects nobody until version 7 is active |
| A replica delays its answer until a copy has the block | With the observers down, deposits would stop, and guardians and `doctor` could not see the gate |
| **A replica leaves such slots out of its answer** | Chosen. Every signer and bridge waits, of any release, with no setting and no new connection |

- A copy counts by its term as well as its number, since a restore uses numbers again.
- A call that is left out with a payment is shown as waiting for a slot. Signers would otherwise ask for it again, and their reports would differ.
- A slot that most signers have endorsed is always shown. A replica that has just restarted has heard from no observer, and a guardian must still account for that payment.

**What failed.** At first a linearizable read waited up to 1.5 s for the copy, so that a program which redeems and then reads the gate would see its slot. But `redeem` itself reads the gate, for its fee. 320 redemptions in a row took 160 s in place of 2 s, so no read waits now.

## What a restore checks

Any one observer lifts the wait, so `restore` must hear from all of them. It reads each one's gate, and its summaries from the last block that both histories share.
A payment is lost if the backup has neither its slot's outcome nor its redemption. Slots belong to the outside, so that holds across histories.

`--accept-debts` takes a count, so that a script which accepts a silent observer with 0 does not accept whatever the other names.

## The cost

One run each, with the example bridge and a window of 16, on four cores of a busy machine. The old program was a release build, and the new one a debug build.

| | 0.5.0 | Now |
| --- | --- | --- |
| From `redeem`'s answer to the payment, median of 30 | 0.10 s | 0.50 s |
| The slowest of those | 0.25 s | 0.86 s |
| 320 redemptions in a row, until the last is paid | 1.9 s | 10.0 s |

Observers report twice a second, so a gate pays at most about two windows a second. A custodian that needs more than 32 should set a larger window. A vault pays one window in each span of finality, and loses nothing.
Nothing is paid while every observer is down, and `doctor` then reports `payments_wait`.

A backup that is put in place by hand, or an override, skips the check in `restore`.
