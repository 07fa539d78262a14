# Who had gains when a loss arose

A write-down goes by the balances at the moment that it runs. Under version 5, "the present rule" below, trading went on while it waited for a price. That gave two faults.

- While a **mark** is in doubt, [a newcomer](bugs/margin/dead-feed-puts-an-old-deficit-on-a-newcomer.md) can bear an old loss: `a_dead_feed_leaves_no_loss_to_a_newcomer`.
- While a **collateral price** is in doubt, [a winner](bugs/margin/trade-with-a-second-key-avoids-a-write-down.md) can net its gain against a second key's debt: `a_trade_with_a_second_key_avoids_no_write_down`.

## Verdict

**The second key is a [known limit](../docs/guarantees.md#known-limits).** Six rules pass its test. Under each the same trade still works a moment before the first report, and each takes collateral from an account with no gain left.

**The newcomer's fault is fixed in version 6,** by writing down at once and correcting the shares when the mark returns (option 6). It put nothing on newcomers in 200 histories, where the present rule put 8% of the loss on them.
A gain made in the minute while a collateral price is suspect still shares that loss, as history C shows.
[The rule](#from-the-prototype-to-the-rule) differs a little from its prototype.

## The first attempt

Three rules were run against the venue's tests of write-downs.

| Rule | Cures | What went wrong |
| --- | --- | --- |
| Do not wait for marks | The newcomer's test | A gain that rests on the mark gives nothing, and that empty write-down puts off the real one by a minute. `a_write_down_charges_no_loser_in_a_market_whose_feed_is_dead` failed |
| Record gains as the wait begins, and count no more than those | The newcomer's test | A winner hands its gain to a second key, and neither gives anything. `a_gain_that_changes_hands_while_a_write_down_waits_still_gives_its_share` failed |
| Record them, and charge by the record | Both tests | An account with no gain left gave $2,750 as a debt on its collateral |

The last looked like the one to go on with. That guess was wrong: it treats two faults as one, and only one of them needs a record.

## The second attempt

Options 1 to 5 keep a **record**. It opens when the fund has lost, or could lose at the prices in doubt, over 1% of the pools. The venue notes the marks, and each account keeps its old balance as it first changes.
A mark in doubt counts at its first sure value. Each account's largest possible share is held back from new risk, releases and payouts. What an account cannot pay falls on present balances.

| | Rule | Commit | Newcomer's test | Second key's test | Broken by |
| --- | --- | --- | --- | --- | --- |
| 0 | The present rule | | Fails | Fails | |
| 1 | Charge by the record. Closes are not limited | ee8a91d9 | Passes | Passes | B, C, E, F, G |
| 2 | The share also limits closes | 6adc7d49 | Passes | Passes | A, C, E, F, G |
| 3 | Option 1, but take no more than the balance plus what fills away from the mark have cost since | e2bb2688 | Passes | Passes | B, C, D, F, G, I |
| 4 | Option 1, and a fill that leaves a share uncovered passes recorded gain to the other side | 94e27ec9 | Passes | Passes | C, E, F, G |
| 5 | Option 4, but a record answers only for its own loss, and keeps lapsed claims in overtime | 9a48c980 | Passes | Passes | C, E, F |
| 6 | No record. Write down at once, and correct the shares as marks return | eda883e5, fec65c00 | Passes | Fails | Nothing that it is meant for. A to I end as under the present rule |
| 7 | Option 6, with the cost of fills away from the mark added back to a gain | 34671944 | Passes | Passes | H and I, so it gains little over 6 |

Commit 34671944 has them all, and the numbers here are from its code. The histories are in `recorded_gains.rs` there, and each asserts the fair result, so some fail under every option.

```
WRITE_DOWN_RULE=4 cargo test --test venue -- recorded_gains --show-output
```

### The histories that break a record

Unless a history says otherwise, P and W have each won $9,750, which the pool holds as 20,000 FERRO. FERRO is reported at 0.20, and accepted a minute later, so a fair share is $7,750.
K has no balance. A *bare* W has released its collateral, and is long 900 at 100 against K on its gain alone.

| | History | Present rule | With a record |
| --- | --- | --- | --- |
| A | A bare W has a stop at 98, and K bids 97. FERRO is wrongly reported at 0.10. The mark goes to 98, and then to 90 (`a01`) | The stop fills, and W keeps $7,050 | Option 2: the stop cannot fill, and W keeps $750 |
| B | After the report, a bare W sells to K at 95, the band's edge (`a02`) | P gives $7,750 | Options 1 and 3: P gives $8,519 |
| C | After the report, the mark falls to 94.50, and a bare W closes there (`a03`, `a04`) | P gives $7,750, and K $3,935 | Options 1 to 5: P gives $8,599, and K still gives $2,101 |
| D | W has collateral. After the report it loses its whole gain to K at the mark (`a05`, `a06`) | P and K each give $7,750 | Option 3: P gives $9,069. Options 1, 2, 4 and 5 take $7,750 of W's collateral, as they are meant to |
| E | The pool holds ETH for W's gain, and ETH's feed dies. W loses that gain to K. An hour later P wins $19,500 in FERRO, which then falls (`a07`, `a08`) | W gives nothing | W gives from its collateral for a loss that came an hour after its gain had gone: $7,250 if FERRO falls to 0.60 (options 1, 2 and 4), and $9,750 if it is first suspect at 0.40 (option 5 too) |
| F | In that hour W, who has no position and no debt, releases its collateral (`a09`) | All goes home | Options 1 to 5: $3,146 stays until the feed returns |
| G | FERRO is reported at 0.05, which needs the operators. W hands its gain to K, and its lien lapses (`a10`) | P gives $9,250 | Options 1 to 4: P gives all of its $9,750, and W nothing |
| H | The pool holds only P's gain, and K owes W's. They net $9,000 before FERRO's first report of 0.40, or while its feed flaps (`a12`, `a13`) | P gives $5,339, and W $411 | The same under every option |
| I | The same after the report, by opposite positions and a move of 2% (`a18`) | P gives $5,339 | Option 3: $5,000. Option 7: $5,339. The others: $2,875 |

A and B were the expected dilemma, and option 4 resolves it. Closes stay free, and the other side takes on no more recorded gain than it made against the mark.
Overtime cures G. A record for each price in doubt might cure E, and was not built. C, F and H remain whatever is built:

- **C.** W can no longer pay its share, and nothing shows whether K is its second key or a newcomer. So either K bears an old loss, or the other winners bear W's share. The only way out is to close W before the report is accepted, and then a wrong report liquidates it.
  The present rule has a property that a record loses: at sure marks, any set of keys gives at least the share of its net gain.
- **F.** A share that is not held back goes home, and a dead feed looks like a collapse.
- **H.** Before a report there is no doubt to record. The trade only nets a gain against a real debt, as one account would.

Every record also adds a cache line to each account's row, which had no room for a pointer. Its cost was not timed.

## Option 6: write down at once, and correct it later

A mark in doubt does not put the loss in doubt, only who should bear it. So the write-down runs at once, at the last accepted marks. It keeps the balance and the share of each account that had a gain or a position in doubt.
When such a mark returns, the shares are worked out again, after the sweep and before any liquidation or fill.

A correction returns no more than it collects, so nothing falls on the fund or on a newcomer. It takes only a positive balance, or what the returning mark has just won for the account.
It holds nothing back, and makes the wait of 80 s and the limit at the worse values needless.

Two hundred seeded histories compared each share with what it would be had the feed lived (`c01`). Each has eight traders, two newcomers, a hidden move of up to about 20%, trades away from the mark and restarts. The losses sum to $2,426,537.

| Option | Put on the wrong account | On newcomers | Histories over 1% wrong | Worst |
| --- | --- | --- | --- | --- |
| 0 | $806,241 | $203,712 | 199 | 88% |
| 1 to 5 | $76,321 | $0 | 77 | 28% |
| 6 and 7 | $542 | $0 | 3 | Under 2% |

Beside a halted winner, the present rule took $2,206 of a newcomer's $5,000 (`a14`). A record took none, but cut its payout by $932 (`a15`). Option 6 paid it in full.

Its first version, eda883e5, failed twice. A loser whom its share made bankrupt was not repaid, and lost $1,500 (`b02`). It now gets its share less what the sweep let it off.
Only eight write-downs were kept, so a loser bore $3,641 after a slide of eleven (`b06`). The two oldest are now merged.

These costs remain.

| History | Present rule | Option 6 |
| --- | --- | --- |
| W has $10,000 at a dead mark, and has in truth lost it (`b08`) | The deficit waits | W is $2,821 short until the mark returns |
| The mark's return cancels W's gain, and the true winner has been paid out meanwhile (`b07`) | A newcomer gives $932 | W gives $1,390, as if the mark had moved just after the write-down |
| The first mark to return is wrong, but near enough to be accepted (`b09`) | No write-down was due in that block | The wrong side gives $2,821, and no second correction follows |
| The mark's return bankrupts W (`b02`, `b03`) | The winner holds the claim to repayment | Cash is the same, but W holds up to $2,821 of that claim |

### How the prototype was checked

- The venue's own tests pass unchanged, except the second key's, and one of layout that the record's field breaks.
- One shard and seven give the same state, with reloads between blocks, through a write-down of 10,500 accounts and its correction (`b11`).
- The money search passes its 25 tests at their usual sizes. So it does under options 1, 5 and 7, which the histories above break. It ran without the audit's `wrong_write_down`, which knows only the present rule. So it shows that no other bound is passed, and nothing about shares.
- A new mix (c0c4d47d) has dead marks, families, outages and a follower. 299 of its 300 histories passed, with 817 write-downs and 324 corrections.
  Seed 74 gets the audit's `bad_price` under the present rule too. That alarm [was false](bugs/checks/audit-forgets-a-halted-markets-wait.md).

Nothing ran on real processes or in the simulator.

## From the prototype to the rule

The rule is in `loss/corrections.rs`. On the same 200 histories it also puts $542 on the wrong account, and nothing on newcomers (`HISTORIES=200`, with `a_dead_feed_moves_little_of_a_loss_and_none_to_a_newcomer`).

| Need | What was built | What else was weighed |
| --- | --- | --- |
| A budget | Two passes for each pending write-down, one to limit the net changes and one to move them, in the write-down's pause. The sweep notes its bankrupts, so no pass comes before it | Correcting before the sweep needs no note. But a winner would then pay for a gain that its bankrupt loser never delivers |
| A table | One row for each account, which is empty unless it has a pending share | A table for each write-down would have to shrink, which no table can |
| Exact sums | Each part is cut from what is left, so a correction sums to zero | The prototype left its rounding to the fund |
| A repayment under way | The correction finishes it first | Allowing for it would move claims between accounts that have been paid and those that have not |
| Proceeds | A share keeps them apart, so all gains still go first | The prototype shared them again with gains, in proportion |
| The bankrupt's claim to repayment | It stays with the bankrupt, as after any earlier write-down | Passing it on moves no cash, so it would need an event of its own |
| An event | `Correction`, with the old cash reasons | A new reason would break the account feeds of released clients. The old ones already say which way `written_down` moves |
| The audit | It keeps its own shares, and saves them. It bounds each account's change from above, and the total from below | A query for the shares. An export lacks proceeds too, so the audit still could not work them out. It counts such a correction as unchecked |
| A write-down that version 5 has begun | It finishes by the new rule, and is corrected among the accounts that were left | Finishing by the old rule would keep all of that rule, for one block in a ledger's life |

A correction moves the difference between the shares at the old marks and at the new. Moving the difference from what each had given looks simpler.
But once two write-downs are merged, it would put the first on a newcomer to the second, even if the mark returned unchanged.

The new table moved the totals' tables one place on, and cuts know a table by its place. The conversion now marks those rows dirty.

Each returning mark costs a pause of at least four passes over the sharers, even if little rests on it. A test of 10,500 accounts bounds each block's work, and nothing has timed it at full size.
It still needs an independent test on real processes, which should start from the costs above.
