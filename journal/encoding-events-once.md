# Encoding events once, and a cheaper client

**The problem.** In `cascade` a block's events took 2.05 cores after execution. Each replica grouped them by topic, even if no feed server read it, and then encoded them again to hash them.
Each of a feed server's four hubs kept its own table of active topics. The drill took 3.8 cores in the crash, and did not show whether observers kept up.

**The floor.** Seven processes must each encode about 350,000 events a second, which takes 43 ns an event when they come from memory: 0.1 cores. Four streams cross the kernel, at 0.2.
LZ4 takes 0.29. So about 0.7 cores, with freeing. **The aim of taking 1.1 off is missed:** about 0.55 came off.

## At full size

Cores over 14 s of the late crash, on 32 threads of a Xeon, from `perf`. Each column is one run, and they were not alternated. The first was a release build.
The others had no LTO across crates, and the second shared the machine with about five busy cores. Threads that did not change took 5 to 8% less in the third run than in the first.

| | Before | Before, disturbed | After |
| --- | --- | --- | --- |
| Four followers' `feeds` | 0.43 | 0.58 | 0.33 |
| The leader's | 0.15 | 0.20 | 0.14 |
| Five `effects` | 0.25 | 0.30 | 0.14 |
| Feed servers | 0.65 | 0.52 | 0.41 |
| Observers' `record-write` | 0.56 | 0.57 | 0.49 |
| **The product's part** | **2.04** | **2.17** | **1.51** |
| The drill's senders | 2.53 | 2.76 | 2.06 |
| Its audit | 0.99 | 0.84 | 0.59 |
| **The drill's own figure, for the whole minute** | **3.33** | **3.43** | **2.41** |

In the third run the slowest observer was 34 ms behind at the median, and none more than 83 ms. So their cores are those of keeping up.

## Each change

Times for an event are from 539,000 events of a small crash, gathered into blocks of 2,000, on a busy machine. The grouped bytes were the same as before for all of them.

| Change | Gain |
| --- | --- |
| Events are encoded in their order, which is the order of memory, and grouping then copies bytes. The hash of effects uses the same bytes | A replica that is read: 142 + 41 ns an event to 108, and 163 + 43 to 150 in another run |
| A replica that nobody reads keeps its blocks ungrouped, and a reader's first look groups them | 52 to 57 ns an event there. A feed server that turns to it waits 60 to 90 ns for each event that it lacks |
| Their checksum is taken while they are in the cache, and joined to the rest of the record's | Not timed. The run above came before it, and there summing them later took 0.03 cores. It also spares a replica that is read one copy |
| A feed server's hubs share one table of activity, which is written in a loop of its own | Noting: 0.25 cores to about 0.03. In the disturbed run it had taken only about 0.1. It also frees 48 MiB |
| No buffer is zeroed for a block's updates or for its record | 0.025 and 0.014 cores of `memset`. The first shows again in part as copying |
| The audit rebuilt every waiting release's allowance in every block, and in a crash thousands wait. It now recalls those of the owners that the block has a claim's event or a seizure for | About 0.3 cores of hashing. It checks the same |
| A call whose readings are at hand is drafted with no timer, and rare waits are boxed out of its future. The outbox's tree holds pointers, and unsent commands are in a hash table | The task and its spawning: 0.15 cores to 0.08. Reading clocks: 0.07 to 0.04 |
| An update is decoded straight into its events, and not through a `Response` of 384 bytes. A set of feeds takes them in batches, and the drill's queue holds small items | With the last row, `memmove` went from 0.20 cores to 0.08. The two were not timed apart |

## What lost

| Option | Result |
| --- | --- |
| Writing `Figures` and the number types by hand, inlined | No difference that showed through the noise. The guess was that calls and checks of capacity were the cost, but more likely it is waiting for memory |
| The C library's LZ4 | The same time and size as `lz4_flex`. With acceleration 8 it takes 25% less time, and writes 12% more |
| zstd for records, from version 7 | At level 1: 1.4 times the time, and 73% of the bytes. At -1: 1.19 and 77%. At -2: 1.05 and 80%. At -5 it gains no bytes. Reading takes 1.5 to 2 times as long. So 10 MB/s of 264 would cost a new format, and cores are what binds |
| Noting activity only once feeds resume | Reasoned. It would save the last 0.03 cores, and make a crowd wait for a pass over the window just when a server has failed |
| Keeping an unread replica's events decoded | Reasoned. They must be encoded for the hash anyway, and take more memory decoded |

The first three were tried in a scratch program, which was not kept.

## Costs

- A replica's hash of effects now waits for its feeds' thread.
- An ungrouped block counts for up to 40% more memory than a grouped one if its events are all fills and levels, and for less in a crash. That matters only where no feed server is listed, since the window is then 10 s.
- Past 131,072 unsent commands a client forgets the earliest quarter at once, and not one at a time. Forgetting is always safe.

## What stands in the way

1. **LZ4 is 0.29 cores,** and records are still 52 MB/s. `Figures` are 40% of the events' bytes in a crash, and are many short matches. Fewer or smaller figures would be a change to what a block reports.
2. **A breach or a seizure is sent twice,** under its account's two topics, which is a third of the feeds' bytes in a crash. Sending it once needs a new stream, since feed servers of one release read replicas of another.
3. **A feed server still holds 1.3 GB,** which is ten seconds of the drill's loading, and is kept once freed.
4. **A sender's profile is flat.** After `memmove`, no function takes 3%. Each call still has a task, a timer and two channels.
