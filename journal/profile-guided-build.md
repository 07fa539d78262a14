# A profile-guided build

## The problem

A replica's profile is flat outside signatures and hashes, so only the compiler can shorten all of it at once. An earlier try crashed rustc 1.95 in the last crate's thin LTO.
That one wrote its counts from an extra thread, with value profiles, and kept every function's counts.

## What is built now

`scripts/build-program`, which `scripts/package` calls, builds with counters, runs `market` and a tenth of `mass-breach`, and builds again. It differs from the first try in three ways.
The compiler survived all three builds that finished this way. **Which difference avoids the crash was not isolated.**

- Counters live in a mapped file, so they outlast a killed server with no code of ours. That rules out value profiles.
- Functions that never ran are left out of the profile. rustc would take them for cold, and a real site runs code that these drills do not.
- So are signatures and SHA-2, whose code depends on the processor that trained.

## Each option by itself

Four followers of each ledger ran different programs in one full-size `cascade`, so they executed the same blocks at the same time. Seats changed between runs, but not evenly for the allocator's first setting.
The host had 32 threads of an EPYC without IFMA, and stole at most 0.1 cores. This profile also had `worst-day` at 0.03. The scripts are in `trials/` at `6e743511`.

| Against `--release`, in each run | A venue follower's processor time, % | Kept |
| --- | --- | --- |
| **The profile, with thin LTO** | **-8.6; -8.1; -6.0; -9.9; -9.8.** Collateral followers: -10.7; -5.6; -4.8; -3.5; -3.5 | Yes |
| The profile, without LTO across crates | -4.5; -0.2; -2.0; -5.1 | No |
| The profile, with fat LTO | Stopped unfinished after 9 minutes | No |
| No overflow checks in any third-party crate | +0.2; -0.4; +6.0; -0.5; -1.2 | No |
| jemalloc's `slab_sizes:1-14336:16,tcache_max:131072` | -2.7; -1.5; -0.5; -4.8; -1.9; -0.6, for 30 to 130 MB more. Observers: +3; +7 | No |
| `oversize_threshold:0,lg_extent_max_active_fit:40,cache_oblivious:false` | On observers, +3 to +8, for 2 to 5% less memory | No |

The guess was a gain of 10 to 20% outside signatures, and a few percent from overflow checks. The second was wrong. lz4_flex has no feature left to turn off.
No setting of the allocator comes near the goal of 800 MB, since [more than that is in use](allocator.md#what-a-replica-holds).

## The package as a whole

On another such host, the package's program and `--release` took turns. The host stole unevenly, so only runs with like theft compare.

| Program | Cores stolen | Served, % | The product's cores | Lock p99, ms |
| --- | --- | --- | --- | --- |
| `--release`, with the first allocator setting on half of the followers | 0.1; 0.1 | 100; 100 | 18.9; 18.9 | 67; 48 |
| The package | 1.3; 2.3 | 98; 99 | 17.6; 17.3 | 101; 88 |
| The package | 5.9 | 85 | 16.5 | 130 |
| `--release` | 6.9; 7.2; 8.8 | 67; 50; 53 | 16.2; 15.2; 15.1 | 487; 1,028; 373 |

Every audit was clean. The package took 13 minutes, beside two other builds. `production`, which packages used before and which [saves 3 to 8%](small-blocks.md), had not finished after 19, so **the two were not compared.**

## What stands in the way

`cargo build --release` gains nothing. It would need a stored profile of 8 MB that goes stale with each change and each compiler, and a wrapper around rustc to name it.
