# Brackets, trailing stops, expiry and groups

## The problem

A trial as a market maker and as a directional trader found three faults. One command took all 40 of a maker's bids in 20 markets. One agent's heartbeat
kept a dead agent's quotes alive. And a stop had to be sized by hand while its entry was still filling. [The manual](../docs/orders.md) has the rules that answer them.

Three things limited the design. Signed and stored types cannot gain fields. [Markets match side by side](phases.md), and only read accounts. And execution binds
in `cascade`, so a plain order should pay nothing.

## What was built

**Options live beside orders.** An order has three bytes of tags, in what was padding, so it is still 112 bytes. An account has one pointer, which is null until it uses an option.
One new instruction, `place_with`, carries them all, and three more act on groups.

**Markets list, and the venue follows up.** A market notes each fill of an entry or a leg, each close, and each order with options that leaves. Once the round has settled,
one thread goes through those notes in the markets' order. That is exact, because a leg never rests on the book and held orders fire one at a time.

**Protection uses the rule for margin.** Each market gets an equal share of what is left under a group's limit, and a fill that reaches its share waits until its market is alone.
So the limit is exact across markets. The price is that a maker who is near its limit has its fills matched serially.

**Matching reads the clock itself.** An expired order or a cancelled group cannot fill, however far behind removal is. The shared queue has one alarm for each account, not for each order,
because everything outside the tables is encoded at each cut.

**A trailing stop is a stop that the venue amends.** Firing, feeds, the history and released clients needed no change.

## What it costs

These compare `67a2f299` with `63a663f9`, which also has sub-accounts and owners' choices, in `cargo bench -p tidewater-venue`. Each pair ran at the same time.
The host had 32 threads and a load of about 140, so times differ by a third between runs.

| | Before | After |
| --- | --- | --- |
| `cascade` at 0.2, seconds in blocks | 3.74, 4.45, 4.86 | 4.77, 4.65, 4.56 |
| `cascade` at 0.05, billions of instructions in the venue's own functions, by Cachegrind | 9.53 | 9.70 |
| `makers` at 0.2, µs an instruction: cancel all and quote | 0.66 to 0.76 | 0.69 to 0.79 |
| One account places and cancels the same order, 50 times a command | 1.51 to 1.74 | 2.02 to 2.38 |
| Cancel a protected group and quote | | 1.02 to 1.53 |
| The same, with an expiry on each quote | | 1.31 to 1.55 |

Both builds gave `cascade` the same digest. **So a plain order is not quite free: the three features add 1.7% to its instructions.** Replacing 40 quotes takes about 44 µs with 20 `cancel_all`,
and 42 to 63 µs with one `cancel_group`. A decoded instruction is about twice as large, since the frozen rules need it to be `Copy`. Its encoding is unchanged.

The three features also took an account's row from 960 bytes to 1,024. Putting its agents behind one pointer undid that, after these runs.

## What went wrong

| Fault | Found by | Fix |
| --- | --- | --- |
| A bracket with one leg left its entry's rest open, since a market looks for a stop that is still held | Reading the code | A leg that closes the position cancels its own entry |
| The audit expected a leg that had been amended smaller to shrink below nothing | 27 of 3,000 histories of the search | It stops at zero, and all 3,000 pass |
| No leg shrank its sibling in 83 seeds of the simulator | A check of what the seeds cover | Its traders also send two entries together, and quotes for others to meet |

## Options that were not built

These were only reasoned about.

| Option | Why not |
| --- | --- |
| Place both legs with their entry, with no size | A size of zero means "gone" to every released client. Legs also end with any position, so they would not survive until a late fill |
| Give legs the two ids after their entry's | Ids follow places in the block. Counting places would read every instruction serially, before it has been fetched |
| Open legs inside the market | One taker may fill many entries, and each held order needs an arrival of its own |
| A take-profit that rests on the book | It could fill in the same pass as its entry, so its size would have to change there, and growing would cost it its place |
| Exact protection in each market, added up when accounts settle | In the sweep above each market filled $20,000, so a limit of $50,000 would have let all $400,000 through |
| Void a group at once, as `cancel_all` does | Reserves are summed by market, and void orders must be a prefix of their list. Sums for each group would slow every order |
| Stop-losses in groups | A switch or a trip would have to spare them, which needs two lists and two rules for a group |
| Commands, not instructions, for a group's settings | A heartbeat or a reset could not share a signature with the quotes |
| One peak for all of a market's trailing stops | Stops that were placed at different times have different peaks, and feeds would not show the trigger |

## Limits

- The audit does not save what it knows of options. After it resumes, it checks those of later orders only.
- The frozen rules of version 3 matched instructions without a wildcard, and needed one arm that none of their blocks can reach.
