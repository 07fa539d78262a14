# Version 5 beside version 4, in one venue

Fixes that change a block's result need a new version, since the logs of 0.3.0 must replay as they ran.

| Option | Verdict |
| --- | --- |
| Freeze a copy of version 4, [as for version 3](freezing-the-venue.md) | Lost. It is 25,000 more lines, and the halt had to be fixed in version 4 too |
| Branch in the live venue, with each difference named in `wire/src/change.rs` | Chosen. An activation converts nothing |

Rules that only read an account have no block at hand, so the venue's shared part holds the version. Setting that after each load was rejected,
because a loader that forgot would answer previews by the wrong rules. A state of version 5 names its version instead, behind a marker that no state of version 4 can begin with.

**The corpus.** Version 4's sample is the blocks of 0.3.0's own tests, digested by that release's code, and was recorded before any rule changed. It has sub-accounts, groups, brackets,
exhausted budgets, doubts and repairs. Each changed rule then got a case from the test of its fix, again digested by 0.3.0.

**The rolling upgrade** now runs from 0.3.0 as well as from 0.2.0. Its first run found that [`doctor` missed an old replica](bugs/doctor-missed-an-emptied-old-replica.md).

## What the first fixes cost

`tidewater drill drills/cascade.toml` ran on an idle machine with 32 threads, in three alternating pairs of release builds. Every run passed, with a clean audit.

| | 7ec0a142 | ab98080f |
| --- | --- | --- |
| Lock, median, ms | 15.4, 12.5, 12.7 | 18.3, 15.6, 15.3 |
| Lock, p99, ms | 107, 39, 48 | 98, 125, 171 |
| Order, median, ms | 15.0, 12.2, 12.3 | 17.5, 14.8, 14.6 |
| Order, p99, ms | 120, 52, 113 | 81, 102, 344 |
| Orders served, % | 100, 100, 100 | 100, 100, 99.99 |
| Cores | 16.8, 16.2, 16.1 | 16.2, 16.2, 15.8 |
| A replica's peak memory, MB | 1,744, 1,838, 1,760 | 1,939, 1,849, 1,860 |

Medians rose by 2 to 3 ms in every pair. The slowest locks waited longer for their commit and for the venue's feed, though the ranges overlap. Which fix costs that was not traced.

**The later fixes**, up to 8f201349, were compared in the same way. All six audits were clean. The second and third pairs passed, but **both runs of the first pair failed**, missing `served_min` (99%).
The host was busy during that pair: the machine's threads waited for it 330 and 294 s in all, against about 1 s in each other run.

| | 7ec0a142 | 8f201349 |
| --- | --- | --- |
| Passed | **No**, yes, yes | **No**, yes, yes |
| Lock, median, ms | 30.2, 12.9, 12.7 | 45.1, 13.5, 13.2 |
| Lock, p99, ms | 210, 49, 42 | 154, 42, 43 |
| Order, median, ms | 35.8, 13.0, 12.3 | 58.1, 12.9, 12.5 |
| Order, p99, ms | 807, 78, 54 | 762, 60, 59 |
| Orders served, % | 91.02, 100, 100 | 89.44, 100, 100 |
| Cores | 16.1, 16.0, 16.2 | 15.7, 16.2, 16.2 |
| A replica's peak memory, MB | 1,705, 1,821, 1,874 | 1,638, 1,838, 1,956 |

In the two quiet pairs a lock's median rose by about 0.5 ms, an order's barely moved, and the p99s overlap. The earlier rise of 2 to 3 ms did not recur there, but two pairs cannot settle a small cost.
In the busy pair the medians rose by 15 and 22 ms, which cannot be told apart from the host's effect.
