# Converting the venue while it trades

This is the conversion to version 4. [Freezing version 5](freezing-version-5.md) uses the same rounds for version 6.

## The problem

Version 3 runs on a frozen venue, whose state is converted in the first block of version 4. Orders wait for that, and may wait 1 s at most.
The first conversion re-encoded every table and rebuilt every index in that block. Replicas compare hashes, so one that has just restarted must get
the same state as one that has prepared. And the live layout will change again, so tables cannot simply be handed over.

## Options

| Option | Outcome |
| --- | --- |
| Convert in the block, with a thread for each table | Built, and still what an unprepared replica does. It takes 0.5 to 0.8 s at the brief's size, and 2.4 to 4.7 s with a million accounts |
| Convert a copy, and replay the later blocks on it | Not built. Those blocks are of version 3, which the live rules cannot run |
| Convert each row when it is first used | Not built. The live venue would have to know the old layout, and its indexes need every row |
| Convert a copy on another thread, and send it the rows that change | Not built. It needs the state three times in memory, and the executing thread still copies every row |
| **Convert between blocks, in rounds** | Chosen |

The first round converts every row, and each later round the rows written during the one before, as a live migration copies memory. A table's
`Follower` says which those are. Each row goes through the live state's own methods, which keep its indexes, so nothing assumes where a row ends up.
The first block of version 4 runs one last round and converts the small parts. An unprepared replica runs the same code with one round.

The state is in memory twice meanwhile, so replicas prepare only while a valid proposal waits at the leader, and for a minute afterwards. The leader cuts the
block once all five are ready: when a round has at most 20,000 rows, or is no shorter than the last. After 25 s it refuses the proposal and names the replica.

## Figures

`cargo bench -p tidewater-venue -- [SCALE] activation`, at scales 1 and 5.556. Each range is of six runs, prepared and unprepared in turn: three at 40,000 orders a second,
and three at 80,000 with prices falling. Every third trader places a stop. The machine had 32 threads and a load average of 95 to 180.
Pauses are wall time, so that load lengthens them. The other figures are processor time, on a model of the replica's schedule. No cluster of this size was run.

| | 180,000 accounts, 2.4 million positions | 1 million accounts, 13.4 million positions |
| --- | --- | --- |
| **Pause, prepared** | **34 to 113 ms** | **148 to 416 ms** |
| Pause, unprepared | 521 to 810 ms | 2.4 to 4.7 s |
| Preparing, until rounds stop shrinking | 1.3 to 2.5 s | 7 to 17 s |
| A step of that: median, and longest | 0.17 ms; 24 ms | 0.18 ms; 55 ms |
| Rows in the first four rounds of one run | 579,000; 107,000; 23,000; 7,000 | 2,967,000; 699,000; 170,000; 38,000 |
| The first cut, between blocks | 0.18 to 0.43 s | 0.8 to 1.7 s |
| The slowest block during that cut | 16 to 78 ms | 83 to 334 ms |

The pause covers the last round, the first block and the start of a cut. That cut holds every row, since all are new.

## What is left

- The pause grows with the state though the last round does not. The likely cause, not profiled, is that reduce-only orders move to lists of their own only then.
  That joins an account's row with its orders' rows, which are consistent only after the last round.
- The converted venue does not know which accounts are far from a breach, so it must look at them all again. That is probably the slowest block above.
- A cut or an export that is running at the activation is finished first. The benchmark leaves that out. It copies at most what the first cut does.

## Tests

`a_prepared_conversion_from_version_3_gives_the_same_state_answers_and_blocks` stops the preparation at random points of seeded traffic. It compares the result with an unprepared
conversion, and with one whose indexes were rebuilt by loading. `activation_waits_until_every_replica_has_converted_its_state` covers the replicas' side.
