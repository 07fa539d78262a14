# The allocator, and huge pages

## The problem

In `cascade` a venue replica held 2.1 GB, and its executing thread spent 15% of its time in the kernel, on 7,000 page faults a second.
A sampled heap showed only 0.9 GB in use. The likely home of the rest is mimalloc's heap for each of a replica's 80 threads, which was not traced.

## How it was measured

The five venue replicas of one full-size `cascade` execute the same blocks at the same time, so each was given another setting.
Times are processor seconds over the 55 s of traffic. The host was a virtual machine of 32 threads (Zen 5) with a load of 60 to 160, and every run
was overloaded, so compare within a table only. There is one replica for each row, and replicas with the same settings differed by up to 8%.

| Before the venue's other changes | Executing thread | Follower | Its page faults | Peak, MB |
| --- | --- | --- | --- | --- |
| mimalloc 3, as it was | 13.9 | 44.1 | 1,357,000 | 2,080 |
| jemalloc, 4 arenas, keeping freed memory | 14.3 | 42.3 | 774,000 | 1,384 |
| **The same in huge pages** | 10.4 | 34.8 | 399 | 1,452 |
| With 16 arenas | 10.6 | 36.6 | 6,124 | 1,536 |
| With one | 10.4 | The leader | 199 | 1,570 |

In a later run, huge pages alone took the thread from 18.9 s to between 15.8 and 17.0.

In a run that was starved of processors, mimalloc with huge pages peaked at 2,115 MB, and at 1,544 without. jemalloc with huge pages that gave memory back after 10 s kept only
142 MB of them whole. These differ by a setting, so they have no commit.

## The stalls

[memory.md](memory.md) found that huge pages stalled blocks, and they do. The first touch of one took 0.1 ms if the hypervisor already backed it, and 8 ms if not.
In the venue's benchmark the slowest block went from 1.4 ms to between 7 and 10.

They are kept all the same, because the heap stops growing at its peak. In 50 s of `cascade` the executing thread stalled for over 2 ms in this way 29 times, and cleared pages for 0.4% of that time.

A thread that allocated, touched and freed 16 MB ten times a second, so that the heap would grow there, **lost** (`8bd6d68`). With one arena it halved the stalls, to 14 and 16. Letting small allocations split what it freed
(`lg_extent_max_active_fit`, with `oversize_threshold` off) removed none, and took replicas to 3 GB. On a host where a rare 8 ms matters more than a quarter of the thread, start replicas with `_RJEM_MALLOC_CONF=thp:default`.

## What a replica holds

Sampled in a follower, late in the slide. The goal of 800 MB resident is **missed**.

| MB | Before | After |
| --- | --- | --- |
| Accounts, with their positions and quotes | 358 | 270 |
| Claims, orders, holders and their indexes | 110 | 125 |
| Events kept for feeds, with their figures | 96 | 73 |
| Results for resends | 73 | 90 |
| Cuts and their hashes | 77 | 40 |
| Feeds, the log, signatures and the rest | 177 | 224 |
| **In use** | **891** | **822** |
| **Resident** | **1,901** | **1,117** |

The later run served more orders, and its cuts had changed too.

## The price

- A process stays at its peak size. Only a restart gives memory back.
- jemalloc takes locks, where mimalloc did not. The slowest blocks were no slower for it in these runs.
- Building needs `make`.

## A wrong guess

mimalloc's Rust wrapper sends most allocations down its slow path for aligned memory, which was 6% of a profile. Calling the plain path gained nothing: the time was waiting for cold memory.

## Reusing large blocks

jemalloc keeps blocks of 8 MB and more in an arena of their own, where nothing smaller can reuse them. Each venue replica had its own setting in six runs of a 26 s cut of `cascade`, at full size (`f133518b`).
A setting stayed with its seat, and seats differ in their feeds.

| Setting | Peak, MB | In huge pages, % |
| --- | --- | --- |
| The default, on two replicas | 1,296 to 1,388 | 94 |
| `dirty_decay_ms` of 30 days, so that only large blocks are given back soon | 1,209 to 1,278 | 88 |
| `oversize_threshold:0,lg_extent_max_active_fit:40` | 1,242 to 1,281 | 94 |
| The same with one arena | 1,199 to 1,268 | 96 |

Execution's time did not tell them apart. The default stays: they save 5 to 9%, none has run in a soak or at the target's size, and the second kind once took replicas to 3 GB.
