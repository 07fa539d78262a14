# Final refusals in one commit, and a client that starved its own orders

## The problem

Through gateways, `flood` served 9.7% and answered orders in 4.3 s at p99. Before [sessions](cheap-overload.md) it had served 17.3% in 1.0 s.
The guess was the barriers: a refusal through a gateway needed one for each signer, and they are rationed. That was half of it.

## The orders expired inside the client

A `flood` at 0.15 of its size, on four busy cores, served 10% with orders at 5.8 and 8.2 s in two runs. Nine in ten refusals were `deadline_passed`, and it had not recovered 4 s after the flood.
But no socket had a queue, and the leader had 2 kB waiting.

A command that names a market which was listed after the founding needs names that are under a second old. One command reads them while the rest wait for a lock, which keeps their order.
That lock woke one waiter at each release, and the waiter went to the back of its thread's queue. So on a busy thread one command passed in each round of all other tasks, while any number arrived.
Once the names had been late, the queue never drained. A client that talks straight to the replicas had the same fault.

| Option | Verdict |
| --- | --- |
| A readers' lock, which wakes all its readers | A new command could pass one that has been woken and has yet to run |
| Renewing the names on another connection | It makes the first wait rarer, and the queue no shorter |
| **Tickets, and waking all that wait in their order** | Chosen (`client/src/in_order.rs`). One that runs out of turn waits for the one before it |

## Making a refusal final

The leader sheds about 21,000 batches a second in `flood`, from almost as many signers. Only the last of these was built, so the others' costs are estimates.

| Option | Verdict |
| --- | --- |
| Barriers that skip the venue's rounds | Each still costs a signature, three checks, a commit and then a list. That is over 100 ms |
| A barrier on the signer's next command | Most signers in a crowd send nothing more for seconds |
| A client that refuses its own orders while it is shed | By Zipf's law, a rest of 2 s for each signer still leaves 6,000 batches a second to be shed at the leader |
| A deadline of 80 ms while the venue sheds | It refuses quiet traders at every hiccup, and does nothing for a flood's first orders |
| The leader signs at once, under a lease that binds its successor | It saves a commit, but safety would rest on the leader's memory |
| **The leader revokes what it sheds, and signs a receipt** | Chosen (`replica/src/lead/revoking.rs`) |

It reuses version 5's command and set, which the state had to keep for old logs. No client asks for anything, and no secret or list is involved.

- **Only for a sender that wants a signed result, and an order that opens risk.** No library resends that, while other programs resend after a 429.
- **The order's signature is not checked.** It is named by its digest, so a forged one bars only itself. That makes revoking free for a stranger, so it is rationed.
- **The state says whether an earlier copy ran.** The leader's own table of logged requests is lossy. It asks at the commit, so the question follows that block at once.
- **The receipt's block is 0.** An `overloaded` in a real block means that a gateway let a cancel pass the order, and Python and TypeScript leave that gateway.
- **Barriers stay,** for orders that a gateway sheds, and for exits, which nobody but their signer may stop.

**The price:** a gateway that has an order can get it shed, by sending it on a connection that it floods. The copy that goes through another gateway is then refused too, where in version 5 it ran.
The client is told so for certain, and can sign again.
