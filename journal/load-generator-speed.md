# The load generator's cost and delay

**Problem.** The drill shares its machine with the cluster. In `cascade` on a slow host it took 5 cores, and its own delay
was 43 to 87 ms at p99. On a fast host that delay was 1.4 to 1.8 ms. It is part of every time that a drill reports.

All figures are from short cuts of `cascade`'s peak, built without LTO, on 12 cores of a saturated host with IFMA. Under
load, one build's `sending_p99` ranged from 24 to 143 ms there, so only processor time and light loads could be compared.

## The floor, and where the time goes

A sender must sign each command. At 13 µs that is 1.1 cores at the peak, and about twice that on the slow host.
In the profile, senders are 75% of the drill, the audit 17%, and the readers of records 8%.

| Part of a sender, at scale 0.2 | Share |
| --- | --- |
| Signing | 38% |
| Sending and receiving in the kernel | 6% |
| Copying memory, a fifth of it while signing | 6% |
| Working out a trader's margin | 5% |
| MACs, with the look-up of their keys | 4% |
| Allocation | 4% |
| Searching the client's ordered maps | 3% |

Nothing else is over 2%. The guess that a task and a few clones for each order were a large cost was wrong: spawning and
cloning come to about 2%. The audit's profile is flat too, with no function over 6%.

## Each change by itself

| Change | Before | After |
| --- | --- | --- |
| **Traders dealt by their traffic** (`b79864a`): the busiest of 11 senders' share at full size, computed | 15% | 9% |
| The same: its cores at scale 0.1, where waking costs each sender about 0.09. One run | 0.167, the idlest 0.115 | 0.134, the idlest 0.120 |
| **A timerfd, every 250 µs at most** (`7de1810`): mean delay at 860 commands a second, three runs | 0.57, 0.61, 0.59 ms | 0.21, 0.23, 0.20 ms |
| The same: p99 | 1.8, 2.3, 2.1 ms | 1.0, 1.5, 0.9 ms |
| The same: a sender's cores at 8,600 a second | 0.48, 0.53, 0.58 | 0.51, 0.56, 0.62 |
| A shared key and a boxed task (`b79864a`): the same cores | 0.52, 0.48, 0.48 | 0.48, 0.53, 0.58 |

The busiest sender's thread was [already known](load-generator.md) to be the one that saturates. Dealing by traffic keeps
every rank's size and rate, and each sender's number of traders. Fills were 3,718 and 3,729 a second without and with it.
Its gain in `sending_p99` can show only when that sender is nearly saturated, and was not measured.

The timer costs 6% of a sender, and under load its gain was lost in the host's noise. The boxed task gained nothing and was removed.
**The drill's total processor time did not fall.**

## Not built

- **Counted nonces** sign in under 1 µs, and would take over a third off a sender. But they are home-made cryptography,
  they reveal each trader's key to anyone who reads the ledger, and the drill would no longer sign as the shipped client does.
- **Decoding each record once** would save at most the readers' 8%. The audit's queue would then hold decoded records, which are larger.

## Through a gateway

`Feeds` put all its subscriptions on one connection, and a gateway takes 4,096. Raising that limit would let one connection
take a gateway's whole table of topics, so `Feeds` opens a connection for every 4,096 (`6872925`). One sender with 18,000 traders, as
many as it has at full size, then passed through a gateway at 3,300 commands a second. The gateway, with its history, took 0.3 cores and 540 MB.

## A second pass, at full size

In `cascade` on a slow host the drill took 7 of 32 cores, and the replicas waited for processors beside it. At full size
on a busy host with IFMA (`7536b88`), senders took 5.4 cores, the audit 0.46 and the readers of records 0.17. Curve arithmetic was 43% of a sender.

| Change | Its own gain |
| --- | --- |
| **Signing with AWS-LC**, which makes the same bytes | 21.2 to 9.3 µs a signature on a busy host. `ring` took 27.1 |
| The same, in a cut at scale 0.3 without LTO | Senders' cores, 1.50 to 1.39 |
| The timer is never read, each sender has its own random generator, and a rare reading of the clock is boxed | 1.39 to 1.14 |
| **A command in flight is kept once**, and answers are found by hash | 3,248 to 912 bytes a task |
| A cancel no longer works out its trader's margin | Not measured. Margins were 3 to 4% of a sender |
| The audit's thread runs at a low priority, and shares no lock | Not measured. It saves nothing, and only gives way |

Those cuts are one run each on a saturated host, so they show a direction and no more. Release builds on [separate machines](separate-machines.md#cascade-through-gateways), at the
peak and through TLS, give a better comparison: senders took 6.6 cores before (twice) and 4.8 to 5.5 after (five runs), and `sending_p99` went from 37 and 49 ms to between 3 and 12.
A sender's profile is now flat: signing is a quarter, and waking and the kernel about as much.

**What lost, or was not built.**

- Nonces drawn before the measured time would take most of that quarter. They are sound, but need Ed25519 assembled by hand.
- The audit takes 6 to 8 µs an order and mostly waits for memory, with no function over 12%. It was left as it is, and so was the second decoding of records, which is under 0.1 cores.
- A replica's records are half LZ4. On real records the C library gave 796 MB/s against 746, and 1,143 only by shrinking them 1.56 times in place of 1.96. At 2 µs an order, one thread keeps up with the engine.
- A wrong guess: `perf report --comms` put 39% of the audit in the allocator. It had counted other threads' samples.
