# A restart of the whole venue in a crash can take over three seconds (open)

**Found by** the drill `restart-in-crash`, which kills all five replicas for a second and allows an outage of 3 s.

**How it shows.** At full size on one slow machine the outage was 2.95, 4.15 and 2.71 s. `708256d` had 3.67, 3.42 and 2.91 s, so this is not new. Nothing is lost.

**Cause.** A replica must load its snapshot and execute the log after it before it answers. That log is longest if the kill comes just before a cut is installed.

| Seconds after the kill | The quickest run | The slowest |
| --- | --- | --- |
| The processes start | 1.0 | 1.0 |
| 1.1 GB of cuts are loaded, and a leader is elected | 2.2 | 2.2 |
| Blocks to execute again | 109 | 505 |
| Those are executed | By 2.5 | By 3.0 |
| The leader begins | 2.5 | 3.9 |

In the slowest, the five replicas wrote their cuts of that log to the one disk that they share. The leader's first commit probably waited for those writes, but the disk was not traced.

**What failed on the way.** [Cheaper cuts and loads](../../streaming-cuts.md) were not enough. [A regression that left four times as much log](../storage/a-crash-put-every-cut-off.md) is fixed, which brought the outage back to that of `708256d`.

**Since then.** The log's segments are checked side by side, records are reopened while the state is prepared, and cancels no longer wait for the links. The last was about 0.3 s of the outage.
The gains of the first two were within the spread of runs. With blocks in phases, the outage was 2.53 and 3.00 s, and the aim of 2 s is missed.

| Seconds after the kill | First run | Second |
| --- | --- | --- |
| The folders are open | 1.2 | 1.35 |
| The snapshots are loaded, and a leader is elected | 1.9 | 2.1 |
| The log has run again, and the leader begins | 2.4 | 2.9 |

At an eighth of the size, two fifths of a start's processor time was the kernel clearing fresh pages. Those runs served 66 and 83%, mostly because the machine was shedding orders before the kill.
Before phases, a shorter scenario lost 190,000 to 220,000 orders to the restart in five runs of six, which would be 4 to 5% of this one's.

With [a quicker replay and opening](../../restarting-in-a-crash.md), the outage was 2.31, 2.41 and 2.68 s. None of those runs had the longest log.

**Test, expected to fail.** `a_venue_that_is_killed_for_a_second_in_a_crash_answers_within_three`, in the replica crate, in simulated time. It gives the log a fixed cost, so it shows that nothing is answered
until the log has run. Only the drill can show that a restart has become cheap enough.
