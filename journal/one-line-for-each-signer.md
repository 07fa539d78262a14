# One line for each signer

**The problem.** Rust kept order through four queues: names, clock, signer and outbox. It took a trade's count outside all of them, and the first call in each queue made the read, within its own time.
So threads barred each other's orders, and a client never recovered from a long outage. Naming the [timeline](timelines.md) would have added a fifth queue.

**The decision.** A call takes its count, its place and its deadline in one step. It then reads and signs beside the others, and leaves its bytes in its place. It is *waiting* until it enters the outbox, *out* until a final word, and then *ended*.
Each read belongs to the client, and runs in a task of its own.

| Option | Why not |
| --- | --- |
| Sign a late or barred order again, with the same count | A cancel is never barred, and a race cannot be told from the user's own cancel |
| A lock for each signer, which calls take in turn | On a busy thread each hand-over waits behind every other task. The old queues woke all their waiters to get round that. Now whoever frees the head moves all that are ready, and nobody need be awake |
| Take the place in the outbox itself | It is shared by all signers, so one slow HSM would hold up the rest |

TypeScript has the same line. Python keeps its own, which also orders `release_all` and `extend_all`, and there a call that is reading waits for its patience and not its deadline. It is never sent late.

**Costs.** Each Rust call takes one more lock three times. Quoting was not timed again.
