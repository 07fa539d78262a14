# What separate machines showed

The results are in [separate-machines.md](separate-machines.md). This is what went wrong on the way, and what is still open.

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

## Losing machines again

The faults were repeated at `5e67099`, after consensus, snapshots and the cold start had changed. The first run had 16 of
them. A file that was appended to without a sync lost its end at each of 85 restarts, so writes really were
dropped. Leadership was handed to a known seat before each fault that was aimed at a leader.

**A power loss of all five looked slower than a reboot, which has more to do.** The time follows the blocks to execute:

| Witness | Blocks after the newest snapshot | From the start until orders were served |
| --- | --- | --- |
| Lost | 900, 1,100, 2,600 and 2,800 | 3 to 4 s |
| Kept | 9,900, 11,700 and 10,500 | 5, 6 and 7 s |

Each slow case came 20 to 25 s after replicas had been restarted, and no snapshot had been taken since the first few
seconds of that. So snapshots in turn keep the replay short only once the turns are under way, and anything that puts
snapshots off eats into the 10 s allowed. Replicas also took on feeds while they were replaying. What that cost was not measured.

**Orders stalled for up to 0.5 s while a follower's disk was capped.** The leader's metrics were slow to answer at the same
moments, and the same machine, as leader, stalled as long twice with no fault. So a second run capped each follower in
turn, with a timer on every machine to show pauses. No order p99 passed 0.1 s then, and no venue machine paused. The first run's
stalls may have been its machine's, but that is not shown. The second run had one of its own, of 0.8 s, 4 s after all five
had come back from a reboot. The timers had died with the power by then.

A follower with a capped disk goes on for some seconds, and then falls behind in executing. It keeps its feeds until their
clients leave it, which fits the late credits.

The replacement followed the runbook, on a new port, but with the operators' keys on the new machine. Two other replicas were
to lose power afterwards, to make it vote and sign. That step came after the traffic had ended, so it was shown only
on an idle venue: blocks committed and links stayed fresh.

## Three soaks

The first (`2954f74`, on 15 machines) rose by 190 MiB, which was [the load and one index](memory.md). The second (`5e67099`) shared its machine with builds and other
full-size drills, and its peaks went from 1.5 to 2.1 GB, which could not be told from growth. The third is in the docs, and showed [a staircase](memory.md#a-staircase).

## Restarting at ten times the state

On separate machines it took 76 to 135 s, because a snapshot was due only after its own size in log. Since `6c54047` a large state settles for a quarter of that,
and a starting replica fetches its group's newest. The docs' figure is from after both, on one machine and at full size's traffic, so it is not the same test.

## Open

- **`tenfold`** has not been run on separate machines since the client read feeds faster.
- The progress line's p99 covers only operations that were due in the last second, so it hides very late ones.
