# Brackets, trailing stops, expiry and groups

## The problem

A trial as a market maker and as a directional trader found three faults. One command took all 40 of a maker's bids in 20 markets. One agent's heartbeat
kept a dead agent's quotes alive. And a stop had to be sized by hand while its entry was still filling. [The manual](../docs/order-options.md) has the rules that answer them.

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
- The history has each leg, each move and each cause of an order's end, but its reports do not repeat the options.
- Revoking an agent cancels nothing, since orders do not name their signer. Its group's switch does that.
- The frozen rules of version 3 matched instructions without a wildcard, and needed one arm that none of their blocks can reach.
