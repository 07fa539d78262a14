# What separate machines showed

The results are in [docs/scale.md](../docs/scale.md). This is what went wrong on the way, and what is still open.

## The deployment guide

Steps 1 to 6 worked as written, with each replica's keys made on its own machine and only cards collected. The
operators', issuers' and reporters' keys were made in one place, because a drill needs them. The machines had no
running systemd, so the units were not tried. The runbook's replacement of a replica also worked as written, under load.

## A leader with a slow disk stalled the venue

With the leader's disk capped at 20 operations a second (`2954f74`), whole seconds passed with no order answered,
though four healthy peers held every block. Our first guess was that Raft waits for the leader's own sync before it
applies. Its source says that it does not. The likelier cause was the records: a block keeps its share of a bounded
queue until its record is written. A leader that cannot keep up now hands over, and the same fault then cost one second
with a p99 of 92 ms.

## Overload made every link stale

The first `tenfold` run (`de0a9e9`) refused 5.3 million operations with `link_stale`, and its proof p99 was 3.4 s. No
relay or replica had failed, so load alone had broken P5.

A commit needs only the followers' disks, but a checkpoint needs two of them to have *executed* the block. The leader
paced itself by its own execution. Once it was busy without a pause, every follower on a slower machine fell behind
without bound. While loading, one was 14 s behind.

| Option | |
| --- | --- |
| Hold all traders' commands while followers lag | Not built. It would stop cancels for as long as followers replay a log |
| Take certificates as the signal | Not built. A missing link key would then slow the ledger for good |
| Followers report what they have executed. While they lag, traders' commands go in one block each `pace` | Chosen (`07cad12`) |

Afterwards the same scenario had no `link_stale` and a proof p99 of 0.9 s. It served fewer orders, 27% against 37%,
since the pace is now that of the third fastest replica. That run also overlapped the start of 880 other machines.
Without the change, `a_busy_leader_waits_for_followers_that_execute_more_slowly` finds checkpoints 2 s late.

## 400,000 orders a second is out of reach of one thread

It would leave 2.5 µs for an order, with lien operations on top, and the thread takes over 5. No function has more
than 7% of its time to itself. Halving that needs a different design, such as matching markets in parallel, and none was built.

## A rehearsal that missed

Before the large run, the rehearsal was repeated with its 816 senders, to try the drill itself. With 24 gateways it
served 98.5% against the 99% asked: 52,000 orders passed their deadline, at about the rate of the busiest trader. The
gateways' one-core machines were at 94% and more, a fifth of it the gateway and most of the rest tunnels. With 36
gateways and the same code and scenario, every order was served. The large run had 48.

## The large run's stall did not happen

The script that was to stall a ledger from 20 s to 30 s reached the machines at 38 s, so it paused and resumed the
followers at once. The relays were killed on time. The run was not repeated, so a stalled ledger among 20 has been
shown only on 101 machines.

## Open

- **The venue's memory rose by 190 MiB in the soak's hour.** Trading may simply open positions faster than it closes
  them, but the state was not counted at the end.
- **Past saturation, some credits reach their feeds tens of seconds late.** The two slowest followers may still fall
  behind without bound, and they serve feeds. Clients do leave a follower that lags, so this may also be the cost of
  moving 75,000 feeds at a time, or an error in how the drill matches credits after a snapshot.
- The progress line's p99 covers only operations that were due in the last second, so it hid those late credits.
- The soak ran on an early commit, since it had to start an hour before the others ended.
