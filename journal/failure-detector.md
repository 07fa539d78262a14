# A failure detector of our own, on top of openraft

## The problem

Failover has to take under 450 ms, and a leader has to keep writing at round trips of up to 150 ms.
Reading openraft 0.10.2 showed that one setting, `election_timeout_max`, governs both:

- a follower stays loyal for that lease, *and then* waits an election timeout;
- a leader refuses writes once the newest request that a majority acknowledged was *sent* longer ago
  than the lease. Heartbeats to one follower go one at a time, so when idle that age reaches two round trips.

The earlier simulation met 450 ms with a lease of 200 ms (337 ms at the median). At a 150 ms round trip
the same lease would have an idle leader refuse writes. That is from the source, and was not run.

## What was chosen

openraft's timers are set to four times the silence. `leadership` decides when a leader
has failed, and releases openraft's lease with a handover to nobody. Reads use no lease, so nothing
depends on it for safety.

That made two more things possible. A closed connection counts as a failure at once, with pre-votes
still guarding against one replica's mistake. And the seats stand in turn rather than at random.

Time until another replica can propose, in virtual time, slowest of ten seeds
(`cargo test -p tidewater-consensus elections -- --nocapture`):

| The leader | Round trip | Failover |
| --- | --- | --- |
| is killed | under 2 ms | 17 ms |
| loses power | under 2 ms | 253 ms |
| loses power | 40 ms | 343 ms |
| loses power | 150 ms | 632 ms, which misses 450 ms: the election itself takes three round trips |
| stops hearing the others | under 2 ms | 303 ms |

On real sockets, with the machine busy, `cargo bench -p tidewater-consensus` had a new leader 14 to 34 ms
after the old one's connections closed, in six runs.

## A closed connection comes late

At full size a killed leader cost 284 to 299 ms, every time, though a closed connection starts an election at once. The first guess was the
hold on orders until the links are fresh again. A trace of a small cluster showed only a chain of short steps. The cause is the kernel's order of work: it
frees a dead process's memory before it closes its sockets. On a busy host, a socket closed 3 ms after the kill of a 10 MB process, and 410 ms after that of a 2 GB one.
So the silence timer always fired first.

| Option | Verdict |
| --- | --- |
| A small helper process whose socket closes first | Not built. It helps only a kill, and not a power cut, a pause or a partition |
| A silence of 60 ms for all | Not built. An idle cluster would send four times the heartbeats, and a busy host would lose its leaders |
| Pulses while busy, and a wait of four times the longest recent gap | **Chosen** (`patience.rs`) |

Pulses cost a busy leader 130 messages a second. It no longer sends heartbeats to a follower that has just answered, which saves 160.
A voter goes by the least patience, whatever its own. Otherwise the follower with the calmest history would stand first, be refused, and wait out a whole round.
In virtual time a busy leader that loses power is replaced in under 150 ms.

**The first floor, 62 ms, was too low.** On a slow host at full size, the venue changed leader near the end of loading in three runs of four. The reason was not logged then, and is now.
Clients look for a successor only after 100 ms anyway, so the floor is now 125 ms. With it, no follower lost its leader in one full-size run each of `lagging-relays` and `mass-breach`.
A host with four times more runnable threads than cores still loses leaders. A 50 s cut of `failover` had an `outage_max` of 65 ms under the first floor, in one run. That is too short for
the timer, so the sockets closed first: by then a replica had half the memory, and another allocator.

## What was not expected

- Releasing the lease is permanent for that term. A follower that once suspected its leader wrongly would
  grant any later pre-vote, so the refusal of pre-votes moved into our own transport.
- A leader in openraft cannot simply step down. It hands over instead, which also stops its heartbeats.
- A write that is refused for an expired lease can be followed by one that is accepted, which would
  leave a gap in a term's blocks. The leader now resigns the term at the first refusal.

## A backstop that stopped everything

openraft's own election timer was first left on, as a backstop, with a range of one value so that it drew no
randomness. `drills/pile-up.toml` then left a ledger without a leader for good. Four followers woke from a stall in the
same millisecond, so their backstops fired together every round, and at a 120 ms round trip each had voted for itself
before it heard the others. Our own randomised timer never got a turn, because every granted pre-vote put it off.

`drills/split-vote.toml` is that case alone. With the backstop on, one of four runs never elected anybody and the other
three needed two terms. With it off, eight of eight passed. Thousands of simulator seeds had missed it.

## The timers

[The manual](../docs/replication.md#elections) has the timers that an operator meets. These are the others.

A leader is busy at 24 blocks a second, and then sends a pulse every 31 ms. Each follower starts with the whole of `--silence`, and comes down to
half after 10 s of punctual pulses. One stall puts it back up, so a host or a network that stalls often keeps its leader. Within those bounds, a follower waits for four times the longest recent gap.

| Event | What happens |
| --- | --- |
| Leadership is transferred | The successor stands once it has synced the leader's last block |
| Nobody takes over from a leader that has stepped down | After a second it stands in its turn, like any other replica |
| A replica grants a pre-vote | It waits a round for that candidate, but only once between its own turns |
| Disks are slow | Each round of voting gets the time of four syncs more, by the replica's last write and up to 12 s. Time for which its process was paused does not count |
| A winner's first entry waits for slow disks | It sends pulses meanwhile, for up to eight times `--silence` and four syncs |

A leader compares its progress with its followers' four times a second.
