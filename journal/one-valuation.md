# Valuing an account in one place

## The problem

`Standing` had 20 fields, and four helpers filled them. Each worked out again which of a holding's units were added, excused or sealed, and so did `sure_solvency` and the credit that reads withhold.
The plan was one range of worst, accepted and best for each price, worked out once a block, and one classification of collateral. It was also meant to be quicker.

## What was built

`valuation.rs` classifies a holding once, and its table says what each class counts for. A doubt and a fall that a pause hides turned out to need the same formulas, so they share them.
Credit is a range of worst, accepted and best. An account whose collateral is all sure skips the classes. `standing.rs` keeps only the questions that rules ask, and `Venue::execute` is a list of named phases.

No result changed. For one run of the venue's tests, the repairs' and the money search, every valuation was also made by the old code, and all fields were compared. The benchmark's digest is the same too.

## It is no quicker

The benchmark's `worst-day` at a scale of 0.1, on one thread of a busy machine, alternately:

| | Seconds in blocks | `last_standing`'s share of the profile |
| --- | --- | --- |
| Before | 12.2, 13.3, 13.7 | 0.96% |
| After | 13.0, 13.3, 13.1 | 0.73% |

The guess that doubts cost much on the hot path was wrong. With `backing` and `sure_solvency`, valuing collateral is about 1.5% of that profile, which bounds what any design could gain. Adding up positions takes twice that.

## What was not built

| Idea | Why not |
| --- | --- |
| A stored range for each price | Only accounts in doubt read the worse values, and each is a comparison or two. One of them follows the clock, so every block would write every asset, which takes those lines from the other threads' caches. It was not timed |
| Lending the calendar and the links' books to the chores by borrows | Both lie inside parts that nearly every rule borrows whole. They would have to move to a part of their own, and `Custody` would need two forms. They are still lent on every replica, so a rule that reads them panics in every test |

## What is left as it is

Each of these was read again, and would remove no code.

- `backing` in `margin.rs`, the last seizure and a repair's shortfall have their own branches for doubts. Each values units in a way that no class has, such as by the range that the reporters give.
- The four equities are a line each. One function of prices and lapses would need two enums, and longer calls.
- Units added in a doubt and in a pause are rounded differently, by a millionth of a dollar. Merging them would change results, and replace one line with another.
