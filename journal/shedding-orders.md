# Shedding orders

## The problem

The leader's queues were bounded in bytes. At three times capacity an order waited 5 to 12 s and then ran, in a market that had moved,
and its signer's cancels waited behind it. Every order was checked, whether or not it would run. Reduce-only orders counted as cancels,
whoever sent them. Turns went by connection and key, and both cost nothing.

## How long an order waits

| Option | Result |
| --- | --- |
| A tenth of the bytes | A prototype's order p99 was 453 ms, and its cancel p99 1.1 s. The wait still depends on the machine |
| Always 40 ms | A prototype's order p99 was 85 ms. But a pause of 100 ms would shed about 3,000 of a crash's orders, and `cascade` allows 4,000 in all |
| **1 s, and 40 ms once overload has lasted** | Chosen. It is CoDel's distinction between a queue that drains and one that stands |

Overload is lasting after a second of refusals, or once 100,000 steps wait. Without the second rule, the first two seconds of `flood`
would be a tenth of its orders, and would set the p99. Only a quarter of the allowed wait is checked ahead, so few checks are wasted.

A signer's commands stay in order. Letting a cancel pass its signer's unrelated orders would save up to 60 ms in overload, and up to 1 s
as overload begins, but clients are promised that order.

## Whose turn it is

Credit alone starves the small: beside $100 million of flooders, $500 earns a turn in 5 s. Equal shares reward a crowd of tiny accounts.
So an account's weight is its credit plus the mean credit of those that wait, which assures it half of each share. The same rule serves
cancels, closes and orders. Between those, strict priority would let one account stop all trading by cancelling, so they share 4:2:1.

The leader reads accounts between blocks, and only while commands queue. A table published by execution would cost every replica all
the time, and waiting for each read would add a block's time to every cancel. An unchecked command may name anyone, so it waits by
connection, and the account pays only after the check.

Three rules were tried for 80 accounts that each send one order which sweeps 1,000 makers. This is a quiet trader's longest wait, in the simulator:

| Rule | Wait |
| --- | --- |
| Turns by connection, as before | 169 ms |
| Matching advances the virtual clock, so newcomers are served as they came | 371 ms |
| It does not, so the quiet trader falls behind every newcomer (`55d577ee`) | 715 ms |
| An account's first order goes behind the quiet ones (`f772a4cc`) | 334 ms, and in a plain flood a newcomer was refused |
| **Each order waits as if it had 16 more steps, so credit breaks ties** | 49 to 60 ms |

The price of putting closes first: when a flood of them suddenly meets ten makers each, two thirds of the blocks in flight are costly
instead of half. A quiet trader's one long wait went from 83 to 133 ms.

## Cancels that remove nothing

Cancels have four times the turns of orders, and anyone can send one that names no order. Keys with no account could thus take four fifths of traders' time.

| Option | Result |
| --- | --- |
| Look the order up before giving the cancel its turn | Not built. The order may still be in a block, and the look costs execution nearly as much as the cancel |
| Queue a signer's cancels as orders once they have been void | Not built. Keys are free, and a maker whose orders had just filled would lose its place when it most needs it |
| Charge all cancels for the void ones, as a debt | Not built. The debt comes late and at once, and real cancels would wait while it was paid |
| **A void step costs its sender 16 turns, and the cost of all cancels follows the part that is void** | Chosen. In the simulator a flood of them leaves orders over 72% of the thread, where it left 20% |

The cost of all cancels rises only once half are void. So beside a flood of real cancels, void ones by very many accounts could take as many steps again.

## The edges

Resending a shed order moves the queue to the client, so clients no longer do. An order that opens risk gets a deadline of 3 s.
A shorter one would make a gateway's refusal final sooner. But it must cover an election and the new leader's hold, or a first call's ten or so round trips.

Results were kept for 5 s past a deadline of 20 s. To keep them as long, the venue now keeps all for 22 s past theirs. Commands with a long
deadline are thus kept for 42 s instead of 25. Keeping only orders longer would save that memory, but a question about an outcome does not say what kind of command it was.

A gateway stopped reading a connection while its checks were full, which left the queue in the client. It now reads on, and sheds by the leader's rule.
