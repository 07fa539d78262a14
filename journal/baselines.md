# Baselines

| Tag | Commit | What first worked there | Timed with |
| --- | --- | --- | --- |
| `first-end-to-end` | `876888f8284324c05db280e2f2e1c8c2121090b3` | Full-size traffic, with a clean audit | `tidewater load` |
| `first-drill` | `42fdef3c92305d0a9dae33639917126e264b0704` | Scenario files, and so the headline | `tidewater drill cascade.toml` |

Each side of a comparison uses its own load generator. The one at `first-end-to-end` could time a credit too early
under overload (`load-generator.md`), which flatters that side.

## The current code

Both sides ran alternately, three times each, on the busy Zen 5 of [performance](../docs/performance.md). Every run had a clean audit, and is listed in order.
First `tidewater load --duration 20s --json`:

| | `first-end-to-end` | `5c89f01` | Ratio of medians |
| --- | --- | --- | --- |
| Orders served, % | 100, 100, 100 | 100, 100, 100 | 1.00 |
| Lock to credit p99, ms | 86.5, 81.9, 57.1 | 21.0, 20.1, 21.4 | 0.26 |
| Order p99, ms | 44.5, 66.0, 30.8 | 14.5, 15.2, 19.5 | 0.34 |
| Peak memory of a venue replica, MB | 1,622, 1,639, 1,604 | 1,062, 1,127, 1,094 | 0.67 |

Then `cascade`, which the new version passed as written in all three runs, and the old in none:

| | `first-drill` | `5c89f01` | Ratio of medians |
| --- | --- | --- | --- |
| Orders served, % | 58.0, 63.7, 53.7 | 100, 100, 100 | 1.72 |
| Lock to credit p99, ms | 20,054, 12,452, 24,642 | 274, 94.2, 186 | 0.01 |
| Order p99, ms | 24,117, 24,773, 23,855 | 393, 63.0, 227 | 0.01 |
| Peak memory of a venue replica, MB | 1,996, 2,043, 1,965 | 1,662, 1,601, 1,669 | 0.83 |
| Slowest seizure, s | 8.5, 9.6, 11.0 | 3.5, 2.2, 3.1 | 0.33 |

## Earlier commits

Both sides ran alternately, three times each, as default release builds on an otherwise idle virtual machine with 32 AMD
EPYC threads (family 25, Zen 3) and no AVX-512 IFMA. Its host had other tenants. Every run is listed, in order.

### Against `first-end-to-end`

`tidewater load --duration 20s --json`, at full size. Every run had a clean audit.

| | `first-end-to-end` | `f1c9ba9` | Ratio of medians |
| --- | --- | --- | --- |
| Orders served, % | 100, 100, 100 | 85.5, 100, 100 | 1.00 |
| Lock to credit p99, ms | 315, 226, 469 | 922, 63.7, 25.9 | 0.20 |
| Release p99, ms | 228, 193, 246 | 958, 76.8, 33.3 | 0.34 |
| Order p99, ms | 223, 165, 154 | 18,219, 60.9, 22.8 | 0.37 |
| Order median, ms | 68.6, 40.7, 38.7 | 668, 20.7, 7.4 | 0.51 |
| Cores, all processes | 21.1, 21.4, 21.6 | 15.2, 20.0, 20.1 | 0.93 |
| Peak memory of a venue replica, MB | 1,719, 1,635, 1,625 | 1,208, 1,134, 1,138 | 0.70 |
| Loading, s | 29.0, 27.7, 20.6 | 27.3, 21.2, 18.5 | 0.77 |
| Threads' wait for the host, s in all | 147, 233, 93 | 458, 84, 5 | |

**The new version's first run was the worst of the six, and did not carry the load.** It waited longest for the host, and
used 15 cores where the others used 20, which is the likely cause. So every time's ranges overlap, and only memory is
clearly better here. At like waits, 93 s and 84 s, the credit p99 was 469 ms against 64.

Later, `0bf6d47` served every order in all three runs, as did the baseline:

| | `first-end-to-end` | `0bf6d47` | Ratio of medians |
| --- | --- | --- | --- |
| Lock to credit p99, ms | 189, 213, 356 | 29.1, 102, 48.4 | 0.23 |
| Release p99, ms | 195, 136, 199 | 36.9, 121, 58.9 | 0.30 |
| Order p99, ms | 145, 99.3, 161 | 30.5, 94.7, 47.6 | 0.33 |
| Order median, ms | 35.8, 29.4, 41.2 | 8.7, 35.3, 14.9 | 0.42 |
| Cores, all processes | 24.0, 23.4, 22.1 | 21.2, 20.0, 21.0 | 0.90 |
| Peak memory of a venue replica, MB | 1,746, 1,644, 1,639 | 1,083, 1,170, 1,069 | 0.66 |
| Threads' wait for the host, s in all | 27, 32, 200 | 9, 118, 45 | |

Earlier, `e676c86` served every order in all three runs, with credit p99s of 20.1, 24.8 and 62.2 ms against 106, 586 and 295,
and order p99s of 13.5, 18.8 and 59.6 ms against 94, 133 and 175.

### Against `first-drill`

`tidewater drill ../shared/scenarios/cascade.toml --json`, as written. Every run had a clean audit and no missed seizure,
and **every run missed the headline**: `served_min` of 99%, `seizure_max` of 4 s, and the goal of 50 ms from lock to credit.
The old runs also missed `traffic`, for too few accepted orders.

| | `first-drill` | `153f905` | Ratio of medians |
| --- | --- | --- | --- |
| Orders served, % | 50.4, 53.4, 54.3 | 81.8, 86.9, 81.4 | 1.53 |
| Lock to credit p99, s | 3.59, 8.91, 11.9 | 0.53, 0.45, 0.41 | 0.05 |
| Lock to credit median, ms | 317, 414, 326 | 171, 147, 153 | 0.47 |
| Order p99, s | 22.4, 24.1, 23.2 | 15.2, 12.6, 16.2 | 0.66 |
| Order median, ms | 207, 262, 175 | 255, 241, 213 | 1.16 |
| Slowest seizure, s | 9.83, 7.47, 7.77 | 4.75, 5.24, 4.18 | 0.61 |
| Proof p99, ms | 750, 1,028, 602 | 336, 338, 311 | 0.45 |
| Cores, all processes | 23.9, 23.2, 25.1 | 24.3, 24.5, 24.9 | 1.03 |
| Peak memory of a venue replica, MB | 2,018, 2,084, 1,961 | 1,700, 1,724, 1,712 | 0.85 |
| Threads' wait for the host, s in all | 57, 68, 2 | 28, 2, 16 | |

All but the order median and the cores improved, with ranges that do not overlap. **Much of the fall in the credit p99 is not
the venue's.** Since 9e9a7c6 the client library and the drill read feeds faster, and the drill has more senders.

`0bf6d47` was timed on a far busier host. All six runs missed `seizure_max`, `served_min` and `traffic`, with clean audits.

| | `first-drill` | `0bf6d47` | Ratio of medians |
| --- | --- | --- | --- |
| Orders served, % | 43.2, 44.2, 46.1 | 55.1, 57.2, 59.5 | 1.29 |
| Lock to credit p99, s | Never, 40.4, 23.6 | 1.12, 1.04, 1.28 | 0.03 |
| Order median, ms | 692, 418, 334 | 1,114, 537, 791 | 1.89 |
| Slowest seizure, s | 12.6, 10.4, 12.5 | 8.39, 7.44, 5.67 | 0.60 |
| Proof p99, ms | 1,229, 709, 1,040 | 512, 498, 428 | 0.48 |
| Peak memory of a venue replica, MB | 1,953, 1,919, 1,952 | 1,439, 1,500, 1,561 | 0.77 |
| Threads' wait for the host, s in all | 378, 319, 309 | 309, 278, 276 | |

Both sides served less than above, and the new one lost more. The host is the likely cause, but these runs cannot rule out a regression since `153f905`.

Two earlier comparisons, on the same kind of machine:

- `5e67099`, before that change, served 70.1, 64.2 and 67.1% against 44.0, 43.3 and 42.0%, with credit p99s of 3.8, 2.3 and
  5.7 s against 21.9, 7.9 and 20.1, and slowest seizures of 7.3, 3.7 and 6.3 s against 11.9, 14.5 and 12.3.
- `e001944` served 71.0, 85.4 and 85.3% against 46.9, 56.7 and 55.7%, with credit p99s of 37.7, 14.8 and 9.0 s against 22.2,
  16.6 and 5.6, and slowest seizures of 1.95, 2.75 and 1.48 s against 8.59, 7.54 and 6.98.

So **the slowest seizure has got worse since `e001944`**, which met the 4 s in all three runs, while the baseline's stayed
about the same. The two were not run side by side, and [the likely cause](missed-goals.md#the-slowest-seizure-on-a-slow-machine) was not traced.
