# Baselines

| Tag | Commit | What first worked there | Timed with |
| --- | --- | --- | --- |
| `first-end-to-end` | `876888f8284324c05db280e2f2e1c8c2121090b3` | Full-size traffic, with a clean audit | `tidewater load` |
| `first-drill` | `42fdef3c92305d0a9dae33639917126e264b0704` | Scenario files, and so the headline | `tidewater drill cascade.toml` |

Each side of a comparison uses its own load generator. The one at `first-end-to-end` could time a credit too early
under overload (`load-generator.md`), which flatters that side.

Both sides ran alternately, three times each, as default release builds on an otherwise idle virtual machine with 32 AMD
EPYC threads and no AVX-512 IFMA. Runs are listed in order.

## Against `first-end-to-end`

`tidewater load --duration 20s --json`, at full size. Every run served every order, with a clean audit.

| | `first-end-to-end` | `e676c86` | Ratio of medians |
| --- | --- | --- | --- |
| Lock to credit p99, ms | 106, 586, 295 | 20.1, 24.8, 62.2 | 0.08 |
| Release p99, ms | 125, 165, 214 | 27.5, 33.3, 75.3 | 0.20 |
| Order p99, ms | 94, 133, 175 | 13.5, 18.8, 59.6 | 0.14 |
| Order median, ms | 18.3, 24.4, 22.7 | 6.9, 8.0, 25.2 | 0.35 |
| Cores, all processes | 24.3, 23.2, 23.3 | 19.1, 20.2, 19.6 | 0.84 |
| Peak memory of a venue replica, MB | 1,666, 1,702, 1,724 | 1,280, 1,272, 1,333 | 0.75 |
| Loading, s | 21.2, 19.0, 19.8 | 16.5, 17.8, 23.4 | 0.90 |

The ranges of the three p99s, the cores and the memory do not overlap. Those of the order median and loading do, through
the third run, when the host was busiest.

## Against `first-drill`

`tidewater drill ../shared/scenarios/cascade.toml --json`, as written. Every run had a clean audit and no missed seizure,
and **every run missed the headline**.

| | `first-drill` | `e001944` | Ratio of medians |
| --- | --- | --- | --- |
| Orders served, % | 46.9, 56.7, 55.7 | 71.0, 85.4, 85.3 | 1.53 |
| Lock to credit p99, s | 22.2, 16.6, 5.6 | 37.7, 14.8, 9.0 | 0.89 |
| Lock to credit median, ms | 500, 377, 319 | 440, 188, 81 | 0.50 |
| Order p99, s | 23.5, 21.2, 25.6 | 18.2, 12.0, 10.4 | 0.51 |
| Slowest seizure, s | 8.59, 7.54, 6.98 | 1.95, 2.75, 1.48 | 0.26 |
| Proof p99, ms | 1,262, 664, 881 | 811, 659, 578 | 0.75 |
| Cores, all processes | 22.3, 24.2, 25.2 | 23.2, 23.7, 23.6 | 0.98 |
| Threads' wait for the host, s in all | 392, 60, 2 | 140, 1, 0 | |

Orders served, the order p99 and the slowest seizure improved, with ranges that do not overlap. **The headline's own
figure, the p99 from lock to credit, did not**: its ranges overlap, and the new version lost two of the three pairs.
The drill also missed `traffic`, for too few accepted orders, in all three old runs and the first new one.
