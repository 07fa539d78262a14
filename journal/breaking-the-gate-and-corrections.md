# Trying to break the gate and corrections

This was an independent test of [the gate](the-gate.md), [corrected write-downs](gains-when-a-loss-arises.md) and the default slippage of stops. It read each rule against its manual, and then wrote histories.
It found no panic, no deposit or redemption that ran twice, and no cash that did not sum.

## What it found

| Fault | Cause | Outcome | Test |
| --- | --- | --- | --- |
| After a restore, each `call` since the backup got a slot again. With 17 of them the gate never recovered, so the ledger could not be repaired or reopened | The log is read again with its calls, and none leaves the queue of 16 before the ledger reopens | Fixed. A recovering gate drops calls, as a restore already did with those that waited | `the_calls_in_a_log_that_is_read_again_neither_run_again_nor_stop_the_recovery` |
| A parent redeems what a lost transfer took from its sub-account. It keeps both, and the pool or the reserve pays | A debt is burned from one account alone | [Fixed later](the-gate.md#whose-units-pay-a-debt) | `what_a_parent_redeemed_of_its_sub_accounts_units_is_burned_again` |
| An owner with a lien of 100 is assigned 50, and redeems it. After a restore it has a lien of 50, and 50 free that it cannot lock anew until the ledger reopens | Liens are cut as the log is read, and operators assign again later | [Fixed later](the-gate.md#whose-units-pay-a-debt) | `a_lost_assignment_that_was_redeemed_leaves_its_owners_lien_whole` |
| The audit excused a price that came back without waiting, any time after the halt of a market whose price was old | It forgot the halted market's wait only when an old price next moved | Fixed. It also forgets once no price is old or suspect. A price that stays old for good still lets one such return pass | `nor_does_a_halt_in_an_earlier_silence_excuse_that` |

## What held

| Attempt | Size | Result |
| --- | --- | --- |
| False reports, and amounts of 0, 1, the maximum and 2⁶⁴ − 1, with unlisted assets, changed terms, assignments, repairs and restores in every phase (`gate/extremes.rs`) | 600 histories of 150 steps | No panic. The supply always summed, and never passed its maximum |
| The example bridge on a real cluster, left running through two restores from one backup. The second came before the first had reopened | One run, with 130 lost deposits, five lost payments and a lost refund | The reserve was what was owed each time, and a redemption was paid after the reopening. The link was abandoned, so no repair ran |
| Corrections with as little as one step a block, among halts, delistings, bankruptcies, payouts, releases and cash transfers (`interrupted_corrections.rs`) | 60 histories, in which 112 corrections moved cash | Every pause ended, and the cash summed. Five shards with a restart in each paused block gave the same state as one shard |
| Stops with a slippage of 1, whose turn comes after the mark has left their level | Both sides | The band limits them. They reserve nothing, and need no more margin to fire than with no slippage |

Version 5's stops, previews, reused account rows, more than eight pending write-downs and batches of markets were only read. The histories may meet some of those, and do not count them.

## Suspected from reading

- The example bridge ignores a redemption's asset. If its gate gained a second asset, it would pay that from the first one's reserve.
- A deposit that was parked past the allowance can be credited when it is read again, since lost assignments no longer count in the supply. If operators had returned it, its owner then has both, and their key has the debt.
- A false report during a recovery can leave a debt in an asset that the venue has no price for. Every later statement would then be refused.

## Pinned seeds

A pinned seed does not guard its old bug, with or without a gate. Each machine takes its choices from the world's in turn, so adding observers changed every history. Taking the gate from pinned seeds would bring none back.
They keep their timing and their kinds of disaster, and [the simulator's journal](simulator.md) relies on a test of its own for each fault.
