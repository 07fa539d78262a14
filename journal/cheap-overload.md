# Making overload cheap, with sessions and windows

## The problem

A shed order involved a secret, two replicated sets and four memories, and each of those had its own bugs. One made the venue [go on shedding](bugs/overload/venue-keeps-shedding-after-an-overload.md) after an overload.
In deep overload revocations timed out, so a refusal through a gateway took 6 to 13 s. And each shed order went through the leader's fair queue first, so its thread worked harder while it served less.

## Sessions

A client counts its trades in their request ids, which clients of 0.4.0 already do. The venue keeps the highest count at which each session has cancelled, and refuses orders below it. Nobody remembers a shed order.

Each of these variants is wrong, and `ledger/tests/ledger/sessions.rs` has a test for it.

| Variant | What goes wrong |
| --- | --- |
| Keep an entry until its cancel's deadline | A 3 s cancel is forgotten, and a 10 s close then runs |
| List any barred order as final | One whose deadline outlives the entry runs later |
| Take a later command's receipt as proof | The "shed" order had already run |
| Check the number before the receipt | An order that ran is called refused |
| Let a cancel be barred | A cancel is refused |
| Let every trade raise the number | Orders that race over HTTP refuse one another |
| Reopen at once after a restore | The lost cancel's orders run |

Other choices:

- **A barrier is a cancel of order 0, and not an empty trade.** Released programs and logs treat an empty trade as invalid, so it would have needed a version's branch in every check of sizes. A cancel of nothing passes any gateway.
- **A barrier's count is one past the shed order's,** and it waits for earlier closes. So it bars no later call, and nothing that the client is still sending.
- **Barriers are rationed,** at one for each 128 steps served. Otherwise each shed single order would cost a signature's check after all, at a cancel's priority. Past that, a refusal waits for its deadline.
- **Signed lists stay,** since a signature for each refusal was the first bottleneck. A gateway now asks a follower for them, where it asked the leader.
- **Sessions are a table,** where revocations were part of the shell. With 180,000 sessions, the shell would have grown by 6 MB at every cut. A queue of reviews removes entries in the same order on every replica.
- **Each handle has its own count.** One for the whole process would let a cancel on one connection bar an order on another.
- **Under version 5 the leader keeps the numbers in memory.** That is lost when the leader changes, and no list speaks for it.
- **A cancel of nothing costs less while the leader sheds,** for any account. It used to depend on the memory of that account's shed orders.

## Windows

Only the fair queue knows who is past a share, and it shows that by shedding. So a sender that has been shed there gets a window, which the connections' thread applies with one look at an array.
Each order that runs lets in 1.25 more. A quiet trader has no window, so its bound is untouched.

The simulator's venue was offered three or four times its capacity. The figures are for each half second of lasting overload.

| Windows apply | Shed as they are read, % | Orders run | Longest answer, ms |
| --- | --- | --- | --- |
| Never (8 senders, at four times) | 0 | 428 to 445 | 35 |
| While the queue takes turns, in the first design | 25 to 100 | **0 to 1,250** | **564** |
| The same, once an empty queue no longer doubled the wait | 79 to 83 | 425 to 435 | 50 |
| **While some order has waited 10 ms** | 89 to 94 | 429 to 435 | 48 |
| Never (100 senders, at three times) | 0 | 567 to 607 | 80 |
| **While some order has waited 10 ms** | 89 to 91 | 569 to 590 | 73 |

The first design oscillated. A queue that empties after a refusal doubles the wait, since a longer one would have served those orders. The windows emptied it, so the wait ran up to a second, and cancels queued behind the orders.
Now the windows lift at once when it empties, and that counts only if no checked command waits either.

Not built: dropping by each sender's recent rate, with no word from the queue. The connections' thread knows no account's credit, so it would have taken the large accounts' half of the turns.

## On real processes

**`flood` as written,** on a separate machine of 32 threads with nothing stolen, at `ab1718c2` (before) and `017dd14a` (after). Each figure is one run, and every audit was clean. **No run passed.**
Cores are the venue leader's, over 14 s of the overload. The second pair used `bench/through-gateways.sh`, with four gateways on the same machine.

| | Direct, before | Direct, after | Gateways, before | Gateways, after |
| --- | --- | --- | --- | --- |
| The leader's own thread, cores | 0.49 | 0.34; 0.35 | 0.43 | 0.26; 0.28 |
| The connections' thread, cores | 0.51 | 0.55; 0.59 | 0.35 | 0.32; 0.33 |
| Commands run, and shed, thousands a second | 17, 23 | 17, 23; 17, 22 | 15, 27 | 15, 41; 17, 44 |
| Execution estimated, and real, s a second | 0.89, 0.80 | 0.89, 0.82; 0.90, 0.83 | 0.83, 0.73 | 0.83, 0.74; 0.81, 0.72 |
| Served, % (at least 20) | 20.1 | 20.4; 20.9 | **17.3** | **11.8; 12.3** |
| An order's answer, median, ms | 44 | 26; 21 | 385 | 301; 354 |
| The same, p99 (250) | 109 | 110; 118 | **1,045** | **3,408; 3,588** |
| A cancel, p99 (100) | **208** | **153; 248** | **590** | **3,228; 3,211** |
| A lock, p99 (100) | **209** | **105; 313** | **142** | **149; 181** |

Every cancel that was sent by itself was served, no outcome was unknown, and each run was back at 40,000 orders a second within 2 s of the flood's end. A cancel's p99 counts those in shed batches.

**Through gateways this was worse than revoking.** Those runs let in a barrier for each 16 steps. Execution was as busy as before and served 30% fewer orders, so a barrier probably costs as much as several. That was not profiled.
Even so the ration ran out, and the rest waited for their deadlines. So it is now one in 128, and a Rust client sends none for a second after one is shed.
That should restore the share served, and put most refusals in a flood at 3 s. **It did not:** one run of `6086d7e9` through gateways served 9.7%, with orders at 4.3 s at p99 and 3.1 s at the median. That run also had observers, on a machine that was already full.

**The cost of a shed order.** A small drill of single orders capped the venue's links at 24 Mbit/s, and offered 3,000, 8,000 and then 24,000 a second. It ran on four cores of a busy machine, twice at `216fcac0` and once at `6b913e0d`.

| The leader's own thread | Before | After |
| --- | --- | --- |
| Cores at 3,000 a second, with none shed | 0.117; 0.093 | 0.093 |
| At 8,000, with 5,000 to 6,000 shed | 0.128; 0.113 | 0.074 |
| At 24,000, with 20,000 to 25,000 shed | 0.237; 0.164 | 0.104 |
| Each further shed order, by the slope, µs | 5.8; 3.7 | 1.7 |
| The rest at 8,000, for each served order, µs | 47; 47 | 23 |

The last row is mostly the cost of blocks, and so bounds a served order's from above. Orders ran at their earlier rate from the second second after the cap.

**A refusal in deep overload.** With two gateways and 300,000 orders a second on those four cores, everything starved. The median answer took 22 s before, and 1.7 million outcomes were unknown. After, it took 7.8 s, with 15 s at p99 and none unknown.
Most orders had expired, probably in the client's own queue. A Rust client now sheds those after 1 s, as it did on the way to a leader. That was not timed again.

## What is left

- **`flood` misses its limits,** as it did before. Through gateways, first run it again. Then have the frame answer a barrier without the venue's rounds, profile that, and raise the ration to match.
  Refusals within 250 ms need about 20,000 barriers a second. If those stay too costly, one signed command must bar many signers' orders, as revoking did.
- **A served command still takes turns,** through two B-trees and three hash maps. So does the first shed order of each sender in a second, which is most of them in a crowd of small traders.
  Next, have the queue publish how far each account is ahead of the virtual clock, and replace the B-trees with a calendar queue.
- **Barriers have one ration for everyone,** and are counted before their check. A stranger can use it up, and refusals then take their 3 s. Next, share it by connection.
- **A gateway's own shedding has no windows,** and it checks a barrier's signature before the leader can refuse it.
- **Deciding and resending** are still written three times. One state machine without I/O for each client is the next step.
- Once version 5 is no longer served, delete `lead/overtaken.rs`, the stream's `Shed` and the ignored `secrets`.
