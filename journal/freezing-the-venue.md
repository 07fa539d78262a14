# Taking a snapshot of the venue without a pause

Tables have since replaced the pages and the frozen copy: see [doing without the clone](tables.md).

## The problem

At full size the venue is about 470 MB in memory and 221 MB encoded. Writing that takes 0.5 to 1.5 s, so it must be done
from a frozen copy on another thread, and freezing must not make the blocks between snapshots slower.

## Three ways to keep accounts and orders

All were built, and run with `cargo bench -p tidewater-venue`. Figures are processor time on a 32-core Xeon with a load of
100 or more: two runs of pages and one of each other. Ordered indexes are persistent B-trees in all three.

| | Plain vectors, copied whole (`3f4de79`) | Persistent vector of shared items (`0e7811c`) | Shared pages (`bb671e5`) |
| --- | --- | --- | --- |
| Freezing | 1,020 ms | 0.12 ms | 0.11 and 0.19 ms |
| An order at 40,000 a second | 4.6 µs | 6.2 µs | 4.4 and 5.3 µs |
| An order at 200,000 a second | 5.1 µs | 6.7 µs | 4.4 and 5.0 µs |
| An order in the second after a freeze | 5.6 µs | 8.0 µs | 8.0 and 8.3 µs |
| Blocks in that second, p99 | 1.6 ms | 2.7 ms | 6.3 and 6.7 ms |
| Memory added in that second | 285 MB | 51 MB | 99 and 101 MB |

An order's time includes its share of fills, lien operations and price moves.

Pages stay: between snapshots, which is nearly always, they cost no more than plain vectors, while the persistent vector
costs 15 to 55% more. They copy more after a freeze, because a page holds four accounts. Plain vectors also had a block of 86 ms at 200,000
orders a second, probably while growing. Forking the process was not tried: it needs unsafe code and cannot run in the simulator.

A preview uses the same freeze: it runs the real action on a clone, so it cannot disagree with the real thing.

## A wrong guess

The design aimed at about a microsecond an order, counting instructions. The profile showed the time going to waits for
memory, spread thinly over many places. Finding positions with a bitmap, keeping ids in trees where recent ones lie
together, and reading a batch's accounts ahead of use were the answer; the runs before and after were timed in different
ways on a busy machine, so no gain is claimed for them. At these figures 200,000 orders a second fill a thread.
