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

**The rolling upgrade** now runs from 0.3.0 as well as from 0.2.0. Its first run found that [`doctor` missed an old replica](bugs/tools/doctor-missed-an-emptied-old-replica.md).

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

**The fixes to overload**, and all others up to 7d07c1c1, were compared in three more alternating pairs of release builds on 32 threads, with no warm-up.
Each run played `cascade` and then the brief's `mass-breach`, both at full size, as `tidewater drill FILE --json | scripts/drill-figures`.
`lagging-relays` was not run, for lack of time. All twelve drills passed, with clean audits and no missed seizure.

| | 7ec0a142 | 7d07c1c1 |
| --- | --- | --- |
| The threads' wait for the host, both drills, s | 145, 19, 2 | 17, 4, 31 |
| **`cascade`** | | |
| Lock, median, ms | 31.5, 13.8, 13.6 | 15.3, 14.4, 15.9 |
| Lock, p99, ms | 164, 162, 121 | 108, 51, 132 |
| Order, median, ms | 28.2, 13.3, 13.0 | 14.5, 13.6, 15.0 |
| Order, p99, ms | 369, 135, 95 | 91, 75, 96 |
| Slowest seizure, ms | 1,188, 856, 893 | 922, 799, 889 |
| Orders served, % | 99.97, 100, 100 | 100, 100, 100 |
| Cores | 16.1, 15.8, 15.8 | 16.2, 16.3, 16.1 |
| A replica's peak memory, MB | 1,702, 1,921, 1,910 | 1,880, 1,971, 1,883 |
| **`mass-breach`** | | |
| Lock, median, ms | 11.6, 10.8, 11.2 | 12.9, 11.2, 10.8 |
| Lock, p99, s | 21.6, 21.6, 22.0 | 21.8, 21.6, 21.5 |
| Order, median, ms | 10.3, 9.6, 9.6 | 10.6, 10.2, 9.7 |
| Order, p99, ms | 49, 45, 44 | 57, 58, 64 |
| Slowest seizure, ms (limit 10,000) | 5,243, 5,276, 5,243 | 5,243, 5,243, 5,243 |
| Longest outage, ms (limit 1,000) | 32, 50, 58 | 82, 97, 69 |
| Orders served, % | 82.0, 81.9, 81.8 | 81.9, 81.9, 81.9 |
| Cores | 14.1, 14.2, 14.1 | 14.7, 14.1, 14.0 |
| A replica's peak memory, MB | 1,871, 1,971, 2,044 | 1,847, 1,838, 1,914 |

The host was busy during the first run of 7ec0a142. In the other two pairs `cascade`'s medians rose by 0.3 to 2.3 ms, most where the newer build waited longer for the host, so a small cost is still unsettled.
In `mass-breach` an order's p99 rose by 9 to 20 ms and the longest outage by 11 to 50 ms. Neither figure's ranges overlap, and the cause was not traced.
That drill stops the relays from the venue for 20 s, and sets no limit on locks or on the share served.
