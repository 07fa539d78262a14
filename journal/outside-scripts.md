# The reproduction scripts, run against 0.5.0

Earlier reviews left 393 scripts outside this repository. Each starts a cluster and shows one fault. They were run against `80a5ce8d`, up to nine at a time on four cores of a very busy machine.

| Set | Scripts | Passed at first | Passed in the end | Not shown |
| --- | --- | --- | --- | --- |
| `studies`, without `feeds` | 31 | 20 | 31 | 0 |
| `finds` | 128 | 110 | 120 | 8 |
| `reviews` | 26 | 18 | 24 | 2 |
| `bugs` | 208 | 166 | 194 | 14 |

The first run of `studies` used the plain program, and 22 of them pass with it. The other sets had observers and reopening from the start. Variants and controls were not run, and nor were `cases`.

Each failure was read before it was run again. Most needed a step below. A few met a fault in the runner, such as the wrong folder, or too little uptime.
About a dozen timed out or missed a time at nine at once, and passed with fewer beside them. Of those, four had given a verdict of failure:

| Script | At nine at once | With fewer |
| --- | --- | --- |
| `j5-overload-through-a-gateway` | No trades for 40 s | At least 1,086 a second |
| `throttled-leader-keeps-its-place` | The leader changed, but orders took 160 ms | 54 ms |
| `slow-uplink-leader-keeps-its-place` | The leader changed, but 9 of 57 proofs were late | None of 69 |
| `margin-feeds-have-no-limit` | The slowest read took 3.98 s | 0.07 s |

## Steps that the scripts needed

They predate the changelog, so a wrapper around the program or an adapted copy took its steps for them.

| Step | Scripts |
| --- | --- |
| List two observers, and start them | Over 120, among them all eight of `studies/known` and `dead-name-server-stops-failover`. Without it a replica exits with `too_few_observers` |
| Reopen a restored ledger after its repairs | About 20. `j20-differences-omit-top-up` also waits out the first minute, and `doctor_keys_after_retirement` abandons the retired link and accepts what it hides |
| Found with no overtime | 14 that wait for a lien to end. They thus judge the last seizure, which is the harder case |
| Greet the binary stream with version 3 | The clients that `bugs` has of its own |
| Put the limits on records on the observers | Three in `bugs/history`, and `gap-after-a-long-outage-raises-no-alert` |
| Found with three reporters | Three in `bugs/guards`. `records-skip-after-restore` also repairs and reopens its ledger before the transfer |

A replica with no observers could keep its own records, and 0.4.0's deployments would then need no step. That was not built: it needs a port and a second copy of the state on each replica.

## Faults

**One variable turned off the command line's checks.** The changelog offers `TIDEWATER_TRUSTS_GATEWAY=1` to Python programs that have no deployment file. Rust and the command line obeyed it too, although they always have one.
So in such a shell a lying gateway made the keeper lock its whole budget of 40,000 SALT where 779 were needed, and renamed a position. 0.4.0 refused both.
Now the variable applies only to a client with no deployment, in every language. Both scripts pass, and `the_command_line_shows_a_gateways_word_only_if_it_is_told_to_trust_it` sets it.

**A gateway can run a shed order after its cancel, if request ids are random.** This is open, and 0.4.0 did not have it. Send pairs of an order and its cancel on one WebSocket, with random ids and no request for signed results.
Overload the venue, and reset the gateway's connections to the leader. Of 3,223 orders, 6 ran after their cancels and rested. With ids that count the calls, none of 2,511 did, though only 121 of those were shed, against 1,917.
A shed order's refusal is lost with the connection, the gateway resends the order, and only a [session](cheap-overload.md) would bar it.
A gateway could hold such an order until its deadline. That would drop sound orders at every failover, and was not tried. The docs promised more than this, and are corrected.

**A lock on a dead feed can pay a debt for 10 s.** `seize-first-pays-a-debt-with-unreported-units` and `pool-call-pays-a-debt-with-unreported-units` expect a refusal after 3.5 s, and no longer get it.
That is the [chosen cost](bugs/collateral/lock-just-after-a-feed-dies.md) of not making locks wait. Both pass if the lock comes after 11 s, which is less strict.

## Not shown

| Scripts | Why |
| --- | --- |
| `gateway-runs-a-shed-order-after-its-cancel`, and the two that pay a debt with unreported units | See above |
| `short-proof-age-fails-on-a-slow-path` | Its option is gone. Without it, and with every answer 150 ms late, 40 of 40 reads succeed |
| `market-stays-busy` | It fails on four cores: the slowest seizure took 21 s, where 4 are allowed. 0.4.0 took 24 s there. It needs a larger, quiet machine |
| `overload-queues-for-seconds` | It needs five cores. Twice it timed out or failed beside other scripts, with a p99 of 5.4 s. Alone, the venue served too much to count as overloaded, where 0.4.0 passed. At 40,000 orders a second the senders fell behind, and both releases failed with 9 s |
| `failover/shed-order-runs-after-its-cancel` | One run timed out, with one shed ladder in each client and no bid left. In the other, none of 30 ladders was shed |
| `given-up-records-kept`, `records-file-emptied-in-silence`, `stop-skips-records` | They read a replica's records. For observers, `a_restore_costs_observers_only_the_blocks_that_it_gave_up` and `a_file_that_is_damaged_or_of_a_later_format_stays_while_there_is_no_other` cover the first two. The third has no direct successor |
| `keys-in-an-unsynced-folder` | Five of its six commands pass. `up` cannot start on its mock disk, which has no symbolic links for the observers |
| `refused-transfer-runs-after-activation`, `repair-pays-a-sub-account-on-version-3`, `released-client-loses-moved-ledger`, `w32-upgrade-strands-a-majority`, `audit_after_old_backup`, `audit_old_state_then_repair`, `old_history_after_add_ledger`, `restore_omits_reporters`, `history-upgrade-cut` | They need 0.2.0 or an earlier program, which was not built |
| `stranger-fills-the-room-for-revocations`, `j8-lien-head-damage`, `replacement-silences-fund-alert`, `restore_twice_same_terms` | Their set-ups already failed before this release |

## The worst known issues of 0.4.0

The review put 14 known issues and one lead in its worst class. Each has a test that is not expected to fail, except for these:

- A winner can still lessen a write-down with a second key. [Several fixes were built, and failed](gains-when-a-loss-arises.md).
- Reads are signed, but feeds and the history are still the gateway's word, as planned.

Of the seven leads that would belong there if true, three have tests: the bid between rounds, the Rust client's late copy, and the triggers that had not fired.
Two now apply only at a lien's end. They stay in [the leads](leads.md), with the sweep's cents and the 473 accounts.

## The page's cases

Each case in the review of the trading page and the dashboard has a test in a browser. These parts had none, and passed once they got one:
a lapse, an account's own margin call, a stop's liquidation price, a stop that is too large, the size and time of an unknown outcome, the margin ratio and amounts on a phone, trails and expiry times, and the risk list's labels.

Three tests are less direct than their cases. The amendment and the Close that fills in part alter the gateway's answers. The unknown outcome drops an answer, and does not pause the gateway for 35 s.

## On a later commit

At `a725dbd1`, with the same upgrade steps, all 31 scripts of the studies passed. Of the others, 249 ran in the time allowed, and 245 passed. Four failed in their set-up on a full machine, and three of those passed alone.
`finds/proven/order-through-a-gateway-expires-early` failed its set-up again. It sees no command go by, probably because the command line now asks for a signed result although `TIDEWATER_TRUSTS_GATEWAY` is set.
