# A review of the money rules

The venue, the collateral ledger, the frame and the links were read against the design, by a model that wrote none of them.
Each fault below was first shown by a failing test in `crates/rules/venue/tests/venue/abuse.rs`. Reading found none in `collateral`,
`ledger` or `link`. The worked examples assert the published values.

## What was wrong

| Fault | Shown by | Now |
| --- | --- | --- |
| Two liars are most of three reports, so after any stop they could set a price | A mark of 100 became 1, and fresh | With reporters silent, the possible medians must lie within 1% |
| Any dust with a dead price put off liquidation until bankruptcy | A millionth of an ETH | Old prices give the benefit of their whole value and no more |
| A hedged trader was called bankrupt on half its prices | Closed at 86.84, with all 11,000 seized, when it had lost nothing | The same rule |
| Dust in the pool with a dead price stopped every payout | Anyone may deposit it | Payouts wait only if the fund could not bear losing it |
| The fee on one liquidation fill spent what the next needed | Two fills at the bankruptcy price left a debt | A fill pays only from its own share |
| A shortfall was shared by value, so an idle position passed part of it to the fund while an accomplice kept the gain | A second position, in a market that did not move | Losing positions bear it first |
| The fund took over at the mark and sold 1% below | A pair took $925 from it for each $100,000, with a lapse in a thin market | It gives away no more than their fees. It will hold positions for longer |
| One tiny stale ledger stopped payouts for a round, and then counted the whole venue's price moves as lost | $1,000 of claims | The estimate is capped by what those claims would fetch |
| After a long stop, the first winners were paid in full against expired liens that were not yet written off | 2,000 other liens ahead in the sweep | Payouts wait for the sweep, if it could matter |
| Held orders cost nothing, so 100 dust accounts could take all 10 million places | 200 stops on $15 | Each further 64 orders need $10 |

Two more were found by reading. A venue restored from a backup reused seizure ids. And a release could get `unavailable` in its
receipt, which tells a client that it may have run.

## The departures from the design

| Departure | Verdict |
| --- | --- |
| Deleveraging ranks 16 holders at a time | Kept. It changes who is closed, at the same price and under the same limits |
| With over 1,000 in breach, none waits for the book | Kept: the mark without a fee is no worse than the book. But it closed large positions whole, and now goes a fifth at a time |
| The deficit on a stale link is an estimate | Kept, with the cap above. The audit now checks that it is never too low |
| Bankrupt accounts are closed despite a dead feed | Undone, except where the dead price cannot matter |
| The fund's short is deleveraged when its price doubles | Kept. Nothing else makes the cap true of a short |
| Downtime is no part of the funding hour | Kept. Nobody could have traded out of it |

## Known, and left

- An account that is bankrupt only within the doubt of a dead price is not closed, and its markets go on trading. Its debt counts
  toward the deficit. Stopping those markets would let one feed halt the venue.
- A lapse closes positions down to initial margin however small the lapsed claim is, as the design says. So a ledger whose quorum
  lies can have that done to any trader who is between the two margins, by inventing a lien for them.
- The deposit for orders is checked at placing and withdrawing. It can still be moved to another account by trading at a loss.
- An agent can lose an account's margin to itself. [orders.md](../docs/orders.md) says so.

## The audit

It now works out the fund's value from the other end (what is held, less what is owed), and checks draws, cuts and the deficit
against that. It checks agents, and that no minority chose a price. `--state` lets it go on after the first records are pruned.

## Speed

[finding-breaches.md](finding-breaches.md) has the one gain. Two tries at the cost of an order gained nothing that could be told
from the noise, on a machine with a load over 100, and were dropped:

| Try | Without | With |
| --- | --- | --- |
| One codegen unit for the venue: µs an order in the benchmark's `fivefold` at half size, three runs side by side | 3.5, 3.8, 4.8 | 3.5, 3.8, 4.1 |
| Multiplying in 64 bits where it fits: µs a command, replaying 10 s of `cascade`, two runs side by side | 8.4, 9.3 | 9.9, 9.6 |

The profile is flat: no function has over 8%, and the largest mostly wait for memory.

Reading a snapshot took 0.55 to 0.75 s in four runs at full size, and 8.0 s in one at ten times that. The first block after it still
values every account: 0.09 to 0.17 s, and 0.93 s. Keeping the alarms in the snapshot would save that, and would make them state.
