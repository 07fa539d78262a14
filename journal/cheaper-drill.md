# A cheaper drill

**Problem.** Load and audit took six cores in `cascade`, against a goal of three, and had to carry 500,000 orders a second. **Both goals are missed.**
[Earlier work](load-generator-speed.md) had left flat profiles.

## At full size

Cores at the peak of a 24 s cut of `cascade`, on a machine of 32 threads without IFMA that ran nothing else. The replicas were the same throughout. The first and third rows alternated.

| | Senders | Audit's thread | Decoding | An order's median, ms | Lock p99, ms |
| --- | --- | --- | --- | --- | --- |
| Before (`05bff15e`), 11 senders | 4.83, 4.97, 4.97 | 0.57, 0.57, 0.56 | | 50, 36, 38 | 313, 146, 128 |
| The changes below (`cde4a9de`), 11 senders | 5.00 | 0.46 | 0.07 | 44 | 176 |
| **6 senders** | 3.91, 3.96, 3.98 | 0.45, 0.47, 0.47 | 0.07 | 26, 25, 23 | 103, 101, 103 |
| 4 senders (lost) | 3.38 | 0.49 | 0.07 | **115** | 93 |
| 6, each waking at most every 500 µs (lost, `cde4a9de`) | 3.71 | 0.45 | 0.07 | 22 | 116 |

In two runs of the third row, and in the fourth, [up to a tenth of the breach was missing](bugs/checks/drill-loses-positions-while-loading.md).

**Fewer senders is the whole gain,** a fifth of a core for each. Four are too few: orders took far longer while `sending_p99` stayed at 8 ms, so that figure does not show a full sender.
The default is now seven, which was not timed, and leaves room for a slower host. The number of senders moves the cluster's own figures, so compare releases only under one drill, with `--program`.
Napping saved 5% in one run, and would add up to a millisecond to every time reported.

**The floor.** Signing 86,000 commands a second takes 0.8 cores on a fast host, and about twice that on this one. The kernel takes 0.8, and the audit and its readers 0.7. Nearly all the rest is spread thinly over the shipped client.

## Each change

| Change | Gain |
| --- | --- |
| A sender finds an order by its client id, keeps each trader's margin between prices, and bisects its markets | **None in `cascade`.** These were 7 to 14% of a sender in profiles of `worst-day` and `flood`, where the gain was not timed |
| The audit keeps the sums of an account with 20 holdings or more, remembers that a book's best order is not void, hashes keys by words, and fetches orders ahead. They were timed only together | Replaying `flood` at scale 0.03: 2.95 to 2.46 s. `worst-day` at 0.1, loading included: 9.5 to 9.3 s. One run each, on a saturated host |
| Records are decoded on a second thread, and gathered for 50 ms | 0.07 cores off the audit's thread in `cascade`, and 0.18 in `flood` at half size |
| An account with over 64 claims has them indexed by expiry, and the patrol stops at the claim that covers the margin | Replaying one account's 150,000 claims on three ledgers, alternately: 9.9, 9.5 and 9.9 s to **0.61, 0.51 and 0.67**. A block still reads every claim while a price is in doubt, or if the margin needs them all |

## What binds

| Cut | Orders a second | Senders' cores | `sending_p99` | Audit's thread |
| --- | --- | --- | --- | --- |
| `worst-day` at scale 0.3 | 150,000 | 3.1 | 1.7 ms | 0.55 |
| `flood` at scale 0.5, with 8 senders | 600,000 sent, 46% served | 4.2 | 2.8 ms | 0.88 |

So each of 16 senders has room for its share of `flood`. The audit takes 3.7 µs an order, and keeps pace up to about 270,000 a second. Past that it checks the same, ends later, and holds the waiting records in memory.
Its profile is flat, and mostly waits for memory. Two ways to split the venue's model were considered, and not built. By role, only the books' queues come apart, which are an eighth.
By account, about half does, but the fund's value, conservation and the choice of counterparties need every account at one block.

## A second look

The audit replayed a record of `worst-day` at scale 0.15, cut to 24 s. Old and new ran side by side on a saturated host. The last 1.2 million orders
took 2.5, 3.1 and 3.1 s before, and **2.1, 2.6 and 2.5 s** after, with version 4's added checks. About 0.7 s of each is the sample of signatures and the last views, which do not grow with the rate.
So on that host it keeps pace to about 700,000 orders a second. That is by scaling, and at a seventh of the accounts. On the slower host above it would be about 330,000, so **that goal is met only on a fast one.**

| Change | Share of the audit's thread, in one profile before and one after |
| --- | --- |
| A book's queue is a heap, and a cancelled order's entry is dropped later | Following orders: about 15% to 11% |
| An order changes one of its account's sums, they are added up only for a check, and holdings grow by a quarter | Sums and holdings: about 24% to 16% |
| The drill hands over the record that its reader has decoded, unless the audit is behind | The second thread was 2 to 3% of the drill. It was not timed again |

**The senders' goal is still missed.** In `cascade` a fifth of their time is signing, a fifth is the kernel, and under a tenth is the drill's own code. No function of the rest takes 3%.

On a slow host they are so full that they hold up the feeds by which a lock is timed. Sending at most 16 orders in a turn, so that feeds could overtake them, lost (`a7f5c2fb`).
With one sender on a quiet machine, a lock's p99 was 9.7 ms against 11.4. On a busy one it was 135 ms against 23, and an order's 1.2 s against 26 ms, each in one run. Two pairs of runs of a debug build went the same way.
The likely cause is that long turns are how a sender catches up.

## The client under the senders

At full size a sender spends a quarter of its time signing, and 17% in the kernel. In a call graph at 8,000 orders a second for each sender, writes took 18%, and reading feeds and answers 16%.
**Three changes to the client gained little, and the goal of three cores is still missed.** The drill's own code did not change.

| Change | Gain |
| --- | --- |
| With 32 calls unanswered, a connection writes about once a millisecond | At full size the senders took 4.50 cores against 4.65, in one run each, whose replicas also differed. The guess was 0.7 less, but a full sender probably gathers its writes anyway. In three simultaneous pairs on a saturated machine, processor time was the same and the replicas' threads for connections woke 12 to 27% less often. An order's p99 was 582, 283 and 668 ms, against 1,360, 590 and 1,081 |
| Markets' names are renewed in the background. Once a second, every order in a market that was listed after the founding had waited for a linearizable read | **None shown.** At 8,000 orders a second, where that read is quick, an order's p99 was 35, 38 and 29 ms, against 29, 30 and 28 before. In six pairs on a machine with five times its load, a lock's p99 was worse in four, perhaps because locks had overtaken the waiting orders. It is kept because a test shows that the wait is gone |
| A set of feeds finds each by its number, and no longer moves its state for each item | These were about 3% of a sender's profile. In the light pairs above, which had this change too, a sender took up to 2% less |

## Waking once a millisecond

A busy connection writes once a millisecond, but its sender still woke four times as often to sign orders. From 4,000 commands a second, orders now wake it only on whole milliseconds.
Lien operations and answers wake it as before, and it then sends whatever is due. The same orders are sent, and each is timed from when it was due.

These are [six runs](cores-in-a-crash.md#a-third-pass) at full size, with that behaviour behind a switch.

| | The drill's cores | `sending_p99`, ms |
| --- | --- | --- |
| Before that pass | 4.95, 4.96 | 9.0, 6.1 |
| With its build settings, and a hash table of signers in the client | 4.82, 4.75 | 7.2, 4.8 |
| **Also waking once a millisecond** | **4.21, 4.16** | 4.9, 4.8 |

The goal of three cores is still missed.

## Signing without a multiplication

Signing was 40 to 45% of a sender's profile, and nearly all of that is multiplying the base point by the nonce. On a cluster that the drill has founded, each nonce is now the last plus a constant,
so its point takes one addition, and 64 points share the inversion that encodes them. Every signature is valid and has a point of its own, so a replica does the same work for it.

At full size the senders took 3.0 cores, against 3.9 in earlier runs. [Switched within runs](why-a-crash-sheds.md#the-second-switches), it took 3% off the whole machine, and about 9% off a lock's p99, since the drill shares the processors.
So compare releases under one drill. The whole drill takes 3.6 to 3.8 cores, and still misses its goal.

Two such signatures disclose the key. So traders on a cluster that was already running, and on machines that join, sign as before. A lock's time no longer includes about 20 µs of signing.
Signing ahead of time was not possible, since an order depends on its trader's last answers, and a deadline on the clock.
