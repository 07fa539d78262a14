# Trying to break saved commands

A model that wrote none of the code tested d92b2306, first from the docs alone and then with the source.

## From the docs, on anvil

The set-up was `tidewater up`, a vault for FERRO with five signers, and a key on SoftHSM. Five kills hit replicas, two of them leaders, four hit signers and one the carrier.

| Step | FERRO |
| --- | --- |
| Two deposits, the second in blocks that the restore lost | 1,077.000007 in |
| A lock of 100, a buy of 0.6 BTC, and a fall of 10% | 63.014487 seized. A second seizure was lost, and the repair booked it |
| Withdrawals before the backup, one with `--signer` and one saved | 80.000001 out |
| Two saved withdrawals that were paid in the lost blocks | 51.5 out, and burned again by the recovery |
| One that was endorsed in the lost blocks but not carried, and one that was never sent | Not paid |
| Two after the reopening | 7 out |
| Owed, and held by the vault | 938.500006 both |

The payee had 138.500001 on the chain. Each file from before the restore was submitted while the ledger was closed and again once it was open, and none ran again. The audit was clean.
The docs lacked three small facts: FERRO's ledger, that `up` must be stopped for a restore, and that a lost withdrawal's fee is not charged again.

## With the source

| Attempt | Result |
| --- | --- |
| A second restore from the same backup, with a withdrawal paid between the two | It did not run again, and owed equalled held. That recovery was stopped in its `spending` phase |
| An override after three lost disks | A kept command gave its first result, and an unsent one could not run |
| A restore from a version 5 backup that 0.4.0 made | Two lost commands ran neither under version 5 nor after the activation |
| Eight altered files: repeated, unknown or changed fields, control characters, seven decimals, a far deadline, an ordinary id | Each was refused or escaped, by `show` or by `sign` |
| 12 random histories of 400 steps, with rivals for one id, full slots, restores and a follower that restarts | No id ran twice, and no command that ran was said not to have |
| The venue's stakes with 1, 2, 3 and 7 threads and 2, 5 and 64 shards, and after a reload in each of 1,440 blocks | Equal |
| Every holder's stake on a leader and on a follower with other shards, previews and restarts, in the audit's random worlds | No difference in over 340,000 comparisons, 25,000 blocks and 590 restarts. The runs were cut short |

By reading, a stake uses only stored fields and the indexes of accounts and holders. The row number in `Trader` is not used.
No bug was planted to show that the last three checks can fail. The clients' words in Python and TypeScript were not tried.

## Finds

1. A command that was submitted to a closed ledger was spent for good, and was told to try again. `saved submit` now holds it back, and says when a refusal is final.
2. Taking a command back needs its deadline as well as its id. With a deadline of 30 s, the original ran a minute later. `--instead-of` was right, and the docs now say so.
3. A key that holds nothing gets no slot, so it cannot take a command back until its last minute or until funds arrive. The original can then race it.
4. Two restores with the same stamp run a command twice, as the guarantee's assumption says. That was shown with stamps set by hand.
   By reading, it is likeliest when the wall clocks are behind the backup both times, since the stamp is then the backup's plus the time to elect a leader.
5. Over HTTP, a command from before a restore is told that its deadline passed too long ago, though that may be a day ahead. The code and the advice are right.
