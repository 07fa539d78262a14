# Freezing version 5

## The problem

The live venue ran versions 4 and 5, with 86 branches on the version. Version 6 changes its rules, and later its layout and arithmetic. Every released
log must still replay to the same results, and activating version 6 may hold orders for 1 s at most.

## Where the old rules live

| Option | Outcome |
| --- | --- |
| More branches in the live venue | Not built. A new layout would have to reproduce two old encodings |
| Convert folders offline, and delete the old rules | Not built. A killed replica cannot tell which of its last blocks committed |
| Upgrade through a snapshot that the old program saves | Not built. Every package would have to carry the old program, for old backups too |
| **A frozen copy, behind one crate above all venues** | Chosen. It costs about 29,000 lines that nobody edits |

`venue-v5` was copied unchanged in one commit. Later commits made its state public, took out `versioned/`, and followed two renames in the crates that it
uses. `venues` alone depends on the frozen crates, which the architecture test checks. They still share `wire`, `table` and `ledger` with the live venue,
so only the corpus would notice if a change there altered a replay.

## How the conversion reaches the live venue's state

| Option | Outcome |
| --- | --- |
| The live venue imports the frozen one, as it did version 3 | Rejected. It would go on knowing old layouts |
| Make the live venue's state public | Rejected. The compiler would no longer find its dead code |
| **The live venue imports rows in its own encoding** | Chosen |

`to_v6/fields.rs` lists the old fields in the new order, so adding or dropping one is a line. The price is that a mismatch is found by the tests and not by
the compiler. `import.rs` in the live venue keeps the indexes as rows arrive. Both conversions use [the same rounds](converting-while-trading.md).
The totals by owner have one type in both venues, so they move without a copy.

## Figures

`cargo bench -p tidewater-venues -- activation`, with 180,000 accounts and 2.4 million positions. Each range is of six runs, prepared and unprepared in turn: three at
40,000 orders a second, and three at 80,000 with prices falling. They had three cores of a machine whose load average was 30 to 130. Pauses are wall time.

| | Version 5 to 6 |
| --- | --- |
| **Pause, prepared** | **27 to 149 ms** (65, 44, 39, 99, 149 and 27) |
| Pause, unprepared | 0.75 to 1.2 s |
| Preparing, until rounds stop shrinking | 2.7 to 7.5 s |
| A step of that: median, and longest | 0.25 ms; 42 ms |
| The first cut, between blocks | 0.21 to 0.63 s |
| The slowest block during that cut | 7 to 105 ms |

The leader waits until all five replicas have prepared. So only a replica that replays the activation later, or has just restarted, pays the unprepared pause.
This is the venue alone: no cluster of this size was run. A market that has void orders set aside is indexed again in the pause, and the benchmark has no mass cancel then.

## Founding

Replicas compare founding states byte for byte, so every release had founded version 3's venue, and converted it in the first block. The deployment file now
names its `founding_version`. Without one it founds as before, and has the same fingerprint. A ledger that is added later follows its deployment's file.
The first block of a ledger that is founded on version 6 is no upgrade, so whatever an activation sets up, founding must too.

## Version 3 only replays

Its views, previews and prefetching are deleted. A leader that finds its ledger on version 3 or earlier cuts its first block under version 5, with no activation.
It does not go to 6, because the steps that follow an upgrade from 3 or 4 are only in the frozen venue. For the same reason a leader refuses to skip a version.
Nothing activates version 4 any more, so the leader's wait for upgraded reporters is gone. Tests that run version 3 read their views from a converted copy.
