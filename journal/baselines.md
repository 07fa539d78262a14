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
