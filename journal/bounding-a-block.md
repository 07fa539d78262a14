# Bounding a block's work

**Problem.** One trader could stop the venue for seconds. Forty `cancel_all`s of 100,000 orders each ran in one block, and
one `trade` of 100 market orders made a million fills and a record that no reader could fetch. Each background task had
its own fixed number of steps in every block, so liquidation went as fast as blocks happened to be cut: about 3,200 seizures
a second at an 80 ms round trip, by a review's arithmetic. Traces had also shown that 88 to 97% of the slowest locks wait behind
a block of over 3 ms.

**Commands.** The leader can count instructions and messages, but not the makers that an order will meet.

| Option | Verdict |
| --- | --- |
| A limit for each order only | That was the old rule. A thousand orders multiply it |
| Stop the block when its work is spent, and send the rest round again | Blocks are pipelined, so a cancel in the next block would overtake its deferred order |
| Keep the rest of an order working in later blocks | An immediate-or-cancel order would fill after its receipt said otherwise |
| One pool for the block | The first sweeper leaves nothing for anyone else |
| **Ten makers for every order, then 1,000 an account and 4,000 a block** | Chosen. An ordinary order never notices, and the worst block is about 15,000 steps |

The limit for one order fell from 10,000 to 1,000, as 10,000 fills alone are tens of milliseconds.

**Cancelling.** Orders are voided in time proportional to the account's markets, and removed later. It is not enough to stop them
filling, as the dead-man's switch did. That would break the commonest batch a maker sends, `cancel_all` and then new quotes, because
the old orders would still hold their margin and client ids. So voiding frees both at once. Each placement also removes one void order of its
own account, or placing and cancelling could outrun removal for ever.

**Background work.** One number in the block is divided by weight. Tasks run in a fixed order, so what one leaves can only go to later ones.
Keeping back full shares for later tasks would give a lone early task a tenth of the allowance. So one bit for each task remembers whether it was behind,
and little is kept back for the idle. A number for each task in the block was rejected: the leader would need to know which tasks have work,
a commit's round trip before they do.

The leader's allowance is a token bucket of 200 steps a millisecond and 512 a block. Those are estimates from the cost of a step, and are not tuned.
Bankruptcies get 4,096 steps outside it, because whether the venue pauses should not depend on when the leader cut its last block.

**Measured,** with an optimised debug build on a busy shared host, one run each:

| Load | A quiet trader's slowest order |
| --- | --- |
| 40 `cancel_all`s of 100,000 orders | 9 ms |
| 100 market orders into a million resting ones | 17 ms, and the history keeps up |

**What is left.** Void orders stay in the book's levels until they are removed, and a taker spends its makers on them. After millions are cancelled
at the best prices, takers in that market get `market_busy` for some seconds.

## Later gaps

- **Restaging one account** added up its claims one by one, so a million at one expiry made one long block. It cannot be split, since every decision needs the result. Accounts with over 64 claims now keep sums by
  expiry, so it reads one entry for each height crossed: one or two in a usual block. After an outage, or for an account that nothing has judged for a while, that can still be thousands.
- **A price's own search** ran beside a whole allowance, and the leader never heard of it. It is now taken from the allowance. The accounts that it looks at and finds sound cannot be charged, because replicas differ in which they skip. So the first block after a restart
  still values every account, in 60 to 100 ms.
- **The 4,096 steps for bankruptcies stay.** They are bounded and counted, and about as long as the leader's longest block. Fewer would pause trading more often.
