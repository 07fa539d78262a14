# A review of the speed work

An independent reading of the changes to tables, cuts, snapshots, the venue, feeds, relays and the history, and of every test that they changed.

## The fault found

**Replicas could disagree on the state's hash.** A ledger's `effort` is part of its state, and now counts the steps of a price's search.
The search is charged for each account that it finds, and the watch, which differs between replicas, decides where it looks.
A sample of the book runs just before it, and can find that a maker's claim has lapsed. A replica that had restarted then counted that account, and
the others did not: 8 steps against 7. The search now looks at every account that has changed in its block.

The tests that run a restarted twin compared events and the venue's state, but not steps. They now compare steps too.

## Changed tests

| Test | Verdict |
| --- | --- |
| A restore's lost order has no report, where it was `Unknown` | Stricter. It was placed in a lost block, and another test has older orders become `Unknown` |
| Flipped bits skipped a first page of 16 KiB | Looser, since that page holds the whole schema. It is now flipped too, and no statement changes |
| Restaging is charged by expiries | As strict. It has exact values for one expiry and for 6,400 |
| A flood's blocks hold at most 45 commands, where they held 220 to 250 | It follows the governor. The lower bound is now only a total |
| Sixteen cuts, summaries' start, `Delivered`, the gateway's log and guards, Python's keeper | As strict, or stricter |
| A newer format of cut | It had stopped trying the newest cut, when the chain grew. It tries both again |
| Two of the senders' turns, and shedding with jobs four times slower | As strict. The orders are still exact, and the bounds are the same |
| A spare relay's messages are 10 ms apart, not 5 | As strict. It still requires a run each 20 ms |
| A busy leader is replaced within 150 ms, not 100 | Looser, with the detector itself. The 450 ms tests are unchanged, and the stalls to survive are longer |
| The checker's proof delays | Stricter. Five kinds of fault lost their time to recover |
| The simulator | It has more kinds of action, so a seed that once failed no longer makes the same run |
| Drills | No scenario or bound changed. Their audit now runs at a lower priority, which leaves a full machine's replicas more time |

## Read, with no fault found

Hash maps are sorted before they are encoded, hashed or exported. A loaded state is checked against the hash that two seats signed.
The lanes' pages, parallel loading, sums by expiry, alarms in groups, remembered funding, shared replays, held answers to proofs, spare relays
and the history's log of orders were read, and given no new tests.

## What remains

- Beyond about 37,000 accounts, a price's search always takes its 576 steps. If every block has a price and a smaller allowance, each other task gets one step a block.
- Restaging is not charged for an account with under 65 claims, however many unconfirmed seizures it has.
- A sound replica that is far behind, knows fewer than two of a snapshot's signers and can check no notice waits until its deployment file is updated.
- The hash ignores blank rows at a table's end, so a lying peer could add or remove some under a true hash.
