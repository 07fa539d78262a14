# One state machine for leadership

## The problem

Six loops shared locks to decide who leads. Five places resigned, with three rules for choosing a successor. They had
[left a ledger without a leader](bugs/consensus/resigned-leader-never-stands-again.md), they let a stranger move the leadership once in 35 s,
and they missed a leader that was slow and not dead.

## What was chosen

`consensus/src/leadership` takes events and returns actions, with no I/O. One loop drives it. There is one ranking of successors and one backoff.
A model of five machines tests it from 560 seeds in about a second. It is no smaller than what it replaced, since it must still notice every earlier fault, and three more.

Leading is itself work, so a leader's own figures cannot tell a slow machine from a heavy load. Each new case compares like with like.

| Cause | Comparison |
| --- | --- |
| A slow processor | Every replica executes the same blocks, so their times compare directly |
| A quota of processor time | Followers time round trips to the leader and to each other, at random moments |
| A slow uplink | A follower sends what the leader sends in 0.5 s, and must be three times as quick |

A client that misses the leader connects through a follower. A follower reports the leader's port as blocked only after trying it, and other peers' ports, itself.

Measured once each, on a debug build and a busy machine:

| Fault at the leader | Before | With the [window on bytes](bugs/overload/full-uplink-delays-proofs.md) alone | With the handover too |
| --- | --- | --- | --- |
| An uplink at 70% of its need | 70 of 77 proofs over 2 s | None; a median of 488 ms | None; a median of 23 ms |
| Long commands on 100 Mbit/s | Proofs took 1.24 s | 223 ms | 60 ms |
| 20 ms of processor in every 100 | Orders took 0.2 s | | 29 ms |

## A second reading

A reader who had not written the state machine tried to break it, and found three faults.

| Fault | Why | Fix |
| --- | --- | --- |
| A saturated leader stepped down as slow | Its answers waited in its own thread's queue, which its successor would inherit. The model had no load | The slack for answers is divided by the part of the time that its thread is idle, and a thread that is nine tenths full shows no full uplink |
| A leader that was throttled hard could stay for ever | Followers time only a leader that cuts 24 blocks a second, which it no longer could. This was found by reading, and is now in the model | Each process has a thread that sleeps for 25 ms and adds up how late it wakes. Own work does not stop that thread, and a quota does |
| Execution on several threads could depose a leader | It has fewer cores to spare, so it would use fewer threads and seem three times as slow. This was reasoned | A follower's time is multiplied by its threads. At first the leader's was too, which could depose one that used more threads to no gain |

The processor time of the leader's thread was not used, since on a full machine a saturated thread gets no more of it than a throttled one. Nor was its wait for a processor, which Linux also counts under a quota.
Five replicas with equal quotas that are too small only for a leader still take turns, at first every 15 s. Only a trial of a follower's processor could tell that from one slow machine, and it would add to the overload.

## At the peak

`bench/failovers-at-the-peak.toml` kills the leader, throttles the next to a fifth, and then kills the leader and a follower of all four ledgers. It ran twice on 32 threads without IFMA, with blocks in phases.

| | First | Second |
| --- | --- | --- |
| The longest gap between answers in the whole run, ms | 177 | 128 |
| From a kill until another replica leads, ms | 60, 50 | 50, 70 |
| From the throttling until another leads, s | 2.07 | 2.10 |

Cancels now pass while a new leader waits for its links, so that gap no longer shows the wait of new orders. The machine was overloaded throughout, and served 79 to 80%.
In the four seconds after the last kill it served under half, so the return of eight replicas is not yet free. No leader changed in one run of `flood`.

In one of two runs of `restart-in-crash`, a leader gave up its place ten seconds after the restart. That host took 166 processor seconds away from the run. The reason was not kept, so it may have been the threads above, or a real stall.

## Beside 0.2.0

The old calls keep their bytes, and the three new ones wait for version 4. With three new replicas and two of 0.2.0, under load, no term ended without a fault.
A killed leader of either kind was replaced within 0.2 s, and one with a blocked port for peers or clients in 2.4 to 3.3 s.

## What failed, or was not chosen

- **The leader timing its own round trips.** It asks only while it has a processor, and the answer comes within the same slice. This was reasoned, and not built.
- **The second shortest round trip,** which is what a commit waits for. Its noise broke the streak in a seed of the model. The median did not.
- **Timing execution over one round.** A very slow block outlasted the round, and the leader stayed. It is timed over three.
- **Requiring a successor to keep up with a full uplink.** The news of commits waits in the same queue. In a drill the handover took 4 s.
- **Handing over whenever the uplink is full.** With five equal uplinks, one key's long commands would move the leadership. This was reasoned, and not built.

## What is left

- Relays and gateways of 0.2.0 do not connect through followers. One whose own route to the leader is broken now waits until it heals.
- While two followers still run 0.2.0, a stranger's calls to them can still move the leadership, as they report callers unchecked.
- A trial includes TCP's slow start, so over long distances a quick follower may fail it. The leader then stays, and the window protects proofs.

## Judging execution by the clock

A leader that took two to three times its followers' time led `worst-day` for all of its 100 s, and served 19 to 27%. Followers' times were multiplied by their threads and then by three, so it had to be 12 to 15 times slower.
Now it gives way at 1.5 times, by the clock, if it is half busy.

Leading slows a machine by itself, so five equal ones would then take turns. A prototype went back to a factor of three for five minutes, if the last leader had become quicker than its successor. It still handed over every five minutes.
Instead the successor measures its time against its predecessor's while that one backs off, and is allowed 1.5 times that ratio for its whole term, up to three times.
In the model, equal machines that leading slows 1.4 to 2.7 times hand over once in 400 s. A later leader that really turns slow is still replaced within 3 s.
