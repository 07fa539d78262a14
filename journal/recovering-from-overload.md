# Serving the crash again

At `a54a5ae5`, `cascade` failed on one machine, and the venue [kept shedding after the crash](bugs/overload/venue-keeps-shedding-after-an-overload.md).
These runs compare it with `0b83345f`, which has that fix, version 6 of the rules and signed answers, and with the later `f39d0999`.

The venue now recovers from an overload. **`f39d0999` passed `cascade` three times of three**, with every order served. `a54a5ae5`, run alternately with it, passed two of three.
The host was quiet for four of those six runs, two of each commit, with under 0.5% of its time stolen. It lost 4.2% in one run of `f39d0999`, and 1.6% in one of `a54a5ae5`.

None of the three commits has passed on a busy host, with over 10% stolen: `a54a5ae5` failed three runs there and `0b83345f` four, and `f39d0999` has not run on one.
`0b83345f` passed both its runs on a quiet host, one of them narrowly.

## Method

Release builds ran alternately on a separate 32-thread virtual machine, at full size, with default settings and no warm-up.
It had an AMD EPYC (Zen 3, without AVX-512 IFMA) and ext4. In the first six runs, other tenants took 11 to 21% of its processor time, by the `steal` column of `/proc/stat`.
Loading took 18 to 27 s, against 10 to 13 on [a quiet host](quiet-host.md).

```sh
target/release/tidewater drill drills/cascade.toml --json --data cluster | scripts/drill-figures
```

## `cascade` on a busy host

Each cell has the three runs in order. The scenario requires 99% served, seizures within 4 s, proofs within 2 s and 30,000 accounts liquidated.

| | `a54a5ae5` | `0b83345f` |
| --- | --- | --- |
| Passed | **No; no; no** | **No; no; no** |
| Missed | `served_min` and `traffic` in all | `served_min` in all, `traffic` in the first and third |
| Stolen time, % | 10.7; 13.1; 20.9 | 15.8; 11.7; 17.2 |
| Orders served, % | 67.6; 61.2; 54.2 | 68.7; 90.5; 53.7 |
| Traffic accepted, % | 69.0; 62.8; 56.4 | 69.7; 90.2; 55.2 |
| Lock to margin, median, ms | 65; 61; 108 | 92; 27; 117 |
| Lock to margin, p99, ms | 281; 237; 301 | 358; 201; 485 |
| `order_p99`, ms | 4,080; 2,458; 3,424 | 3,785; 1,720; 9,830 |
| `cancel_p99`, ms | 2,769; 2,687; 2,851 | 3,080; 1,278; 1,720 |
| `proof_p99`, ms | 123; 100; 135 | 208; 87; 186 |
| `seizure_max`, ms | 1,262; 1,196; 1,352 | 1,565; 995; 1,147 |
| Accounts liquidated | 61,368; 61,369; 61,346 | 61,294; 61,348; 61,297 |
| Of the 20,000 meant to breach | All, in each | All, in each |
| The audit | Clean in each | Clean in each |
| Cores of replicas and relays | 14.7; 14.0; 12.5 | 13.9; 15.0; 13.0 |
| Peak memory of a process, MB | 1,849; 1,619; 1,981 | 1,800; 1,830; 1,955 |
| Loading, s | 24.4; 26.8; 17.7 | 24.2; 23.6; 19.0 |
| Orders served in each of the last 7 s, of 40,000 | 30 to 40; 17 to 51; 16 to 44 thousand | 39 to 40 thousand in each |

For each commit, the share served falls as stolen time rises. That points to the host, but three runs do not prove it.
One difference suggested a regression. From 13 to 18 s, just after the traffic doubles, `0b83345f` served 27,000 to 47,000 orders a second in every run.
`a54a5ae5` did about as badly in one run, and served 42,000 to 83,000 in the other two.

## `cascade` as the host became quiet

Three more runs of `0b83345f` used a fresh machine of the same kind. `a54a5ae5` was not run there, so it and `0b83345f` have not been compared on a quiet host.

| | First | Second | Third |
| --- | --- | --- | --- |
| Passed | **No**: `served_min` | Yes | Yes |
| Stolen time, % | 12.3 | 0.5 | 0.2 |
| Orders served, % | 88.6 | 99.01 | 100 |
| Traffic accepted, % | 88.0 | 98.3 | 99.2 |
| Lock to margin, median, ms | 102 | 29 | 32 |
| Lock to margin, p99, ms | 261 | 173 | 175 |
| `order_p99`, ms | 1,024 | 692 | 167 |
| `cancel_p99`, ms | 872 | 277 | 128 |
| `proof_p99`, ms | 154 | 117 | 113 |
| `seizure_max`, ms | 1,229 | 1,147 | 1,032 |
| Accounts liquidated | 61,316 | 61,375 | 61,365 |
| Of the 20,000 meant to breach | All | All | All |
| The audit | Clean | Clean | Clean |
| Cores of replicas and relays | 15.2 | 16.2 | 15.7 |
| Peak memory of a process, MB | 1,777 | 1,824 | 1,811 |
| Loading, s | 21.8 | 20.1 | 17.9 |

The same program failed with 12% of its time stolen and passed with under 1%, so the host explains the failures. The dip from 13 to 18 s did not recur.
There is little slack, though. Locks and seizures were also slower than in [the three runs of `ab98080f`](../docs/performance.md#the-headline), on another day's host:
a median lock took 29 to 32 ms against 15 to 18, and the slowest seizure 1.0 to 1.1 s against 0.8 to 0.9. The cause of that is not known, and `f39d0999` did not repeat it on a quiet host.

## `cascade` at `a54a5ae5` and `f39d0999`

The two commits ran alternately, `a54a5ae5` first, on a separate 32-thread virtual machine of the same kind, by the same method. These six runs are all that were made.
Each cell has the three runs in order. A run counts as quiet if under 1% of its time was stolen, from the drill's start to its end.

| | `a54a5ae5` | `f39d0999` |
| --- | --- | --- |
| Passed | **No**; yes; yes | Yes; yes; yes |
| Missed | `served_min` in the first | Nothing |
| Stolen time, % | 0.47; **1.61**; 0.31 | **4.21**; 0.32; 0.19 |
| Orders served, % | 90.9; 100; 100 | 100; 100; 100 |
| Traffic accepted, % | 90.8; 99.2; 99.3 | 99.2; 99.3; 99.3 |
| Lock to margin, median, ms | 20.1; 18.9; 14.4 | 29.7; 16.2; 15.6 |
| Lock to margin, p99, ms | 133; 157; 109 | 94; 104; 159 |
| `order_p99`, ms | 774; 119; 122 | 150; 84; 130 |
| `cancel_p99`, ms | 1,466; 113; 104 | 134; 73; 117 |
| `proof_p99`, ms | 96; 99; 77 | 65; 73; 112 |
| `seizure_max`, ms | 1,024; 950; 889 | 926; 848; 889 |
| Accounts liquidated | 61,313; 61,371; 61,289 | 61,339; 61,325; 61,375 |
| Of the 20,000 meant to breach | All, in each | All, in each |
| The audit | Clean in each | Clean in each |
| Cores of replicas and relays | 16.6; 16.4; 16.3 | 16.2; 16.3; 16.2 |
| Peak memory of a process, MB | 1,830; 1,781; 1,904 | 1,785; 1,672; 1,927 |
| Loading, s | 21.8; 19.6; 19.0 | 19.8; 18.6; 17.6 |
| Orders served in each of the last 7 s, of 40,000 | 11 to 50; 40; 40 thousand | 40 thousand in each |

`a54a5ae5` failed on a quiet host. It fell behind at about 44 s, and still served too few orders after the traffic had halved at 50 s, as the shedding bug would have it.
`f39d0999` never fell that far behind, so these runs do not test its recovery. [The smaller drill](#recovery) did, at `0b83345f`. Neither commit had the dip from 13 to 18 s.

**On a quiet host, the median lock is not slower at `f39d0999`.** It took 16.2 and 15.6 ms, against 20.1 and 14.4 at `a54a5ae5`, and 15 to 18 at `ab98080f` on another day.
That is two quiet runs of each, too few to rule out a difference of a few milliseconds. The worst median of the six, 29.7 ms, was `f39d0999`'s, in the run with 4.2% stolen.
`0b83345f` was not run again, so its 29 to 32 ms with little time stolen remain unexplained.

Passing is not meeting [the goals](../docs/performance.md#the-headline). In all six runs a lock's p99 was over 30 ms, an order's over 25, and the slowest seizure over 750.
Loading was also slower than the 10 to 13 s of the earlier quiet host, so stolen time may not show all that differs between hosts.

## What version 6 costs

The venue alone ran generated traffic under both versions of the rules, side by side, between the runs of `0b83345f`.

```sh
cargo bench -p tidewater-venues -- cascade 0.2 v5
cargo bench -p tidewater-venues -- cascade 0.2
```

| | Version 5 | Version 6 |
| --- | --- | --- |
| Processor time in blocks for 800,000 orders, s | 3.11; 3.17; 3.08 | 3.22; 3.22; 3.26 |
| In cuts, s | 0.35 in each | 0.36 in each |

The results had the same digest. Version 6 took 2 to 6% longer, which is too little to explain the failures. This leaves out the cost of signing answers.

## Recovery

After each of the first six runs, a smaller drill sent 20,000 orders a second, and capped the venue's replicas at 60 Mbit/s for 6 s.

| | `a54a5ae5` | `0b83345f` |
| --- | --- | --- |
| Orders served from 5 to 15 s after the cap ended, % | 60; 53; 55 | 100; 100; 100 |

`0b83345f` was back at the full rate in the first second after the cap.

## Accounts that did not breach

In one earlier run, 473 of the 20,000 staged accounts did not breach. That did not recur in these fifteen runs, and is still not explained.

By reading, the drill sizes those accounts soundly. The price falls 0.4% further than the last one needs, while wandering prices can give back only about 0.1% of its notional.
But loading gives up on orders that have not filled after 15 s, and reports nothing. An account left without its whole position may not breach.
That is a guess. To settle it, loading should fail when a staged account lacks its position.
