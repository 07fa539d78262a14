# Why everything ran late through gateways

## The problem

In [`worst-day` through gateways](losing-a-zone.md), credits reached their traders up to 44 s late, and two followers sent 270 and 200 MB/s.
The first guesses were each connection's mark every second, and the second copy of each account's feed. A gateway's profile in a small run showed something else: it was decoding, copying and encoding views.

Before it signs for a market that was listed after the founding, a client checks that a restore has not given that number to another. It did so by reading all the listings, at most once a second.
With 500 markets that is about 60 kB, and for a trader with its own connection it was one read before nearly every order. Gateways passed each read on, so a follower built them on the thread that executes, and sent them on the one that serves feeds.
Drills without gateways had not shown it, since their traders share a few connections.

## Options

| Option | Verdict |
| --- | --- |
| Share the read at the gateway | Done, which also helps programs of 0.2.0. Alone, it leaves 60 kB to encode and decode for each order |
| Share the names between one process's connections | Not built. It would help the drill, and no real crowd |
| A query for one name | Not built. Replicas of 0.2.0 lack it, and its answers cannot be shared |
| **Ask a tiny question, and read the listings again only if its block's term shows a restore** | Chosen. Nothing else changes a name, and an election sends no crowd to read them |

## The runs

The scenario was `worst-day` cut to 30 s, with 12,000 traders who each had a connection to one gateway, and 75,000 orders a second for 20 s. [bench/through-gateways.sh](../bench/through-gateways.sh) ran it, with `--connection-each --threads 4`.
The programs were release builds without LTO. **The machine's 32 threads were shared, with a load average of 40 to 140,** and that is what made it an overload. So only large differences mean anything. Every audit was clean.

| Program | Load average | Served, % | Orders `overloaded` | `deadline_passed` | `outcome_unknown` | Order p99, s | Lock to margin p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fd0dd896` | 71 | 28 | 14,815 | 217,694 | 1,009,670 | Never | 995 |
| With [revocations](revoking-shed-orders.md) | 120 | 24 | 1,010,445 | 258,053 | 44,662 | Never | 2,073 |
| And this change | 70 | 84 | 281,209 | 0 | 285 | 2.3 | 676 |

The last unknown outcomes went once the Rust client settled shed exits too. These six runs then alternated. The new program had other changes of the same hour as well.

| Program | Load average | Served, % | Orders `overloaded` | `deadline_passed` | `outcome_unknown` | Order p99, s | Lock to margin p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fd0dd896` | 39 | 100 | 0 | 0 | 0 | 0.5 | 162 |
| New | 100 | 51 | 852,818 | 0 | 0 | 3.2 | 844 |
| `fd0dd896` | 123 | 33 | 22,572 | 509,353 | 615,362 | Never | 4,112 |
| New | 131 | 91 | 160,443 | 0 | 0 | 1.8 | 537 |
| `fd0dd896` | 135 | 51 | 130,629 | 58,194 | 656,192 | Never | 1,425 |
| New | 139 | 56 | 752,773 | 0 | 0 | 2.4 | 832 |

**An answer can still take seconds.** That was not traced, but a gateway and the leader may each hold an order for a second before they shed it.

**One deeper overload still failed.** It offered 250,000 orders a second through two gateways at a load average of 200, and the senders themselves ran 15 s late. Of 4.4 million orders that were not served, 458,299 were unknown.
Expired orders have since been confirmed in bulk too, and batches fill while answers are slow. That run was not repeated, and nothing was run at full size.

An idle connection with an account's feeds still costs a gateway about 27 µs a second, nearly half of it in the kernel. Fewer marks would cut that, and were not tried.
