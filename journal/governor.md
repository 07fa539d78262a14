# One governor for the leader

Its growing blocks and widening gaps have since been replaced with [a window](window.md).

**Problem.** Fourteen overload rules with 35 constants each guessed at the time that execution had to spare: three spacing curves,
four windows and three holds. Orders stopped for up to 3 s behind a backlog, a cancel was shed with its sender's orders, and a longer
route to one follower slowed the ledger for a whole term. Nine in ten of the slowest locks waited behind a block of over 3 ms.
In the simulator a block took no time, so none of this was tested there.

**Floor.** A lock waits for a block on two ledgers, on average half a gap each, and for the block ahead of it at the venue. One shared
disk queues at about 4,000 blocks a second. Gaps of 2 ms on three collateral ledgers and 1 ms at the venue make 2,500, and cost a
lock 1.5 ms on average. The old 5 ms and 2 ms cost it 3.5.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| The unit | Microseconds, learned for each kind of step | Steps. A trace had 0.5 µs for a step of the search for breaches, 10 for a seizure and 15 for an order |
| The response to a wait | Gaps widen in proportion, with no memory | Additive increase and multiplicative decrease, as reviewed. Not built: any fixed delay above its target, such as a follower's signature checks, would drive it to its floor |
| Whose wait | The leader's, and the second quickest follower's | The worst within a cutoff. A follower that is a little slow stays within it, and sets the ledger's speed |
| Sharing | Start-time fair queueing between classes | Fixed parts of a block. A run of 1,024 messages cannot be split, so shares must carry over |
| Where commands wait | Before and after the check, in turns | A bounded first-come queue after it. One sweeper's commands would fill it |
| Timers | tokio's, with lateness taken off the next gap | A timer descriptor. Not built: a busy leader is woken by commands and commits thousands of times a second anyway |

## Measured

A 16 s cut of `cascade`: 120,000 traders, one collateral ledger, 10,000 orders/s and 10,000 breaches in a second, on 12 threads of a host whose load
average was 85 to 150. Every run is listed, and each served every order with a clean audit. *Sending* is the load generator's own p99, and shows how busy the host was.

| Rules | Lock p99, ms | Median second's lock p99 | Order p99 | Slowest seizure | Sending | Cores: venue; collateral |
| --- | --- | --- | --- | --- | --- | --- |
| Old (`488edc9`) | 102 | 38 | 88 | 289 | 6.2 | 4.2; 1.9 |
| Old | 68 | 31 | 53 | 237 | 4.7 | 4.8; 2.2 |
| First governor, with blocks of 1 ms always | 57 | 25 | 42 | 266 | 4.2 | 4.7; 2.7 |
| The same | 91 | 59 | 252 | 774 | 10.4 | 4.7; 2.7 |
| Blocks that lengthen with commits, before the bound on the allowance below | 128 | 57 | 358 | 463 | 12.2 | 3.6; 2.4 |

**These do not resolve a gain or a loss in latency:** the figures follow the host. What they do show is the price of shorter gaps, a quarter to
two fifths more processor time at the collateral ledger. Blocks that lengthen give some of that back on a busy host. The old rules
ran with the allowance in steps, and without the experiment that kept two blocks in flight. The first two governors have no commit.

A 30 s cut of `short-stall`, with backlogs of 150,000, ran once each on the same host, where the generator was 63 and 156 ms late. The old rules
drained in 3.0 s, with orders' p99 at 346, 303 and 229 ms in those seconds. The governor, with other speed work, drained in 2.6 s at 320, 180 and 69 ms.

### At full size

`cascade` on a separate slow host with 32 cores and no IFMA, one run for each row. *Stolen* is the time for which its processors waited for the host's.

| Rules | Served | Lock p99, ms | Order p99 | Slowest seizure, s | Stolen, s |
| --- | --- | --- | --- | --- | --- |
| Old (`7841186`) | 95.6% | 369 | | 4.5 | |
| Blocks of 1 to 4 ms (`bfa4fde`) | 55.6% | 172 | never | 2.8 | |
| The same with blocks of 1 ms always | 32% | 1,200 | | | |
| The same with gaps of 1 ms | 54.5% | 268 | | | |
| Saturated blocks grow to 12 ms, followers may wait two blocks, traders weigh three times as much (`9ef66f1`) | 99.99% | 827 | 4.1 s | 5.9 | 11 |
| **To 24 ms and three blocks: kept** | 100% | 377 | 725 ms | 3.8 | 4 |
| And the slowest follower may double the gaps (`0fdfa3d`) | 54.6% | 2,900 | never | 10.9 | 1,156 |
| And triple them, after two blocks | 79.4% | 1,080 | never | 5.6 | 1,052 |

The kept row passed the scenario, which the old rules did not, with about the same lock p99. It is the better of two single runs, and later rows have
other speed work too. Its slowest locks spent 531 ms between their proof's block and the feed, which points to a follower outside the quorum. The last
two rows tried to cure that, but their host lost a third of its processor time, so they show nothing, and the rule was left out. Since the kept run,
a block that reaches its bound on steps is spaced by its own work, which only the model has checked. No fast host was measured.

## Wrong guesses

- **Short blocks are always better.** Widening the gaps between blocks of a fixed size cuts throughput, and a follower's ordinary wait for its
  checks was enough to halve it. The small runs never saturated the thread, so they hid this.
- **One price for background work is enough.** The search for breaches taught the leader 0.5 µs a step, and then a block of 3,729 steps
  met seizures and took 38 ms. A background step now counts as at least half a message.
- **The leader's own wait is instant feedback.** A change of gap shows only after a commit. In the model, at an 80 ms round trip, blocks of
  1.1 ms waited 3.4 ms. The response is now scaled by the round trip.
- **One debt for each signer.** A review found that a cancel after each batch paid it off in the cancels' idle turns, for a hundred
  times the work of an honest sender. Each kind now has its own.
- **Simulated durations would only test the governor.** They moved the seeds, and one then found a repair that credited more than was locked.

## Left

- A proof's run has at least 1,024 messages, so a block in a drain takes 1,024 messages' time, whatever the governor wants.
- Followers three times slower than their leader wait up to 0.7 s in the model, or a second at 80 ms, and the ledger may get only 70% of their speed.
  A report is as old as the wait in it, so the response overshoots. The model's bounds were widened to admit that when blocks began to grow.
  Reporting the work still queued would cure it.
- A price's own block does work outside the allowance.
- Replays of a signer's unexpired commands through its gateway still queue ahead of its new ones.
- Relays keep their own window and their precedence for seizures.
