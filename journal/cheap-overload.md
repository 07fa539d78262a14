# Making overload cheap, with sessions and windows

## The problem

A shed order involved a secret, two replicated sets and four memories, and each of those had its own bugs. One made the venue [go on shedding](bugs/venue-keeps-shedding-after-an-overload.md) after an overload.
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
- **Barriers are rationed,** at one for each 16 steps served. Otherwise each shed single order would cost a signature's check after all, at a cancel's priority. Past that, a refusal waits for its deadline.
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

## What is left

- **A served command still takes turns,** through two B-trees and three hash maps. So does the first shed order of each sender in a second, which is most of them in a crowd of small traders.
  Next, have the queue publish how far each account is ahead of the virtual clock, and replace the B-trees with a calendar queue.
- **Barriers have one ration for everyone,** and are counted before their check. A stranger can use it up, and refusals then take their 3 s. Next, share it by connection.
- **A gateway's own shedding has no windows,** and it checks a barrier's signature before the leader can refuse it.
- **Deciding and resending** are still written three times. One state machine without I/O for each client is the next step.
- Once version 5 is no longer served, delete `lead/overtaken.rs`, the stream's `Shed` and the ignored `secrets`.
