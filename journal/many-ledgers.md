# Many ledgers, each with a relay for every link

## The problem

The brief's 1,000 machines are about 150 collateral ledgers. Each party runs a relay, and its command carries every link. A relay held three connections to the venue's leader for each link, so 37 ledgers passed the limit of 4,096.
A full leader then ended working connections, which dialled again and ended others. The rules also allowed only 64 collateral ledgers.

## Options

| Option | Outcome |
| --- | --- |
| One connection for each kind of lane | Rejected by arithmetic. It bounds connections, but 150 relays would still be sent 280,000 empty proofs a second, and deliver 225,000. One slow or false ledger would also hold up all lanes on a connection |
| Relays keep only the links on which they are first | Rejected. With three relays each link would have one, and losing it would delay a third of the links |
| **The venue reports each link's lag and relays, and each relay chooses** | Built, in `relay/src/choice.rs`. Lanes keep their own connections |

Anyone can inflate a count, so the count decides only how many spares a link has. The lag decides whether an honest relay steps in, and a relay can keep that low only by carrying the proofs.

In the model of 150 relays and 150 links, two first rules failed. When every relay joined a link that had two, a cold start passed 1,200 pairs of a relay and a link.
When relays joined by the share of links on which they were first, the second of three relays took minutes to join. They now join by the share that they carry.

## The question for a cluster

One machine of 32 threads holds about 30 ledgers beside a load. With 150, each with five replicas, two observers and a relay for every link:

1. Do the brief's promises hold under `steady`'s load?
2. What does the venue's leader pay for the links, in connections and processor time?

## The first runs

The 25 machines were shared virtual ones without IFMA, 2 ms apart. The venue's replicas had 8 threads each. Fifteen machines of 8 each held 50 collateral replicas, 20 observers and 10 relays.

| Relays | Result |
| --- | --- |
| 150, started at once | **The venue collapsed,** for the two minutes that it was watched. Three links of 150 were fresh |
| 15 | Every link was fresh, with three or four relays. The leader had 1,770 connections |
| Those, and 135 more over nine seconds | The same, with 2,045 connections |

**The collapse was of handshakes.** The leader's thread for connections made 2,300 a second, with thousands under way at once. So an open connection's answer took over a second, and its relay dialled again.
Relays then went through followers, whose 64 places each ended the oldest, 26,000 times. The leader gave up its place for being out of reach, and its successor met the same crowd.
A listener now accepts one connection in each round of its other work, and a follower's places make way by the listener's own rule.

With 15 relays the drill served every order for the 30 s that it ran, before a script's time limit ended it. Its eight sending threads were nearly full, since each talks to 150 ledgers, so its times say little.
The leader used 0.7 of a core for connections and 0.4 for proofs, of which 2,900 came each second. Its governor estimated 1.02 s of execution a second, where 0.40 was real.

## Relays that only pretend, against a crowd

An [independent check](breaking-feeds-refusals-and-differences.md) found that relays which work only while an honest one is there kept 150 links late for 73% of the time. The first cure counted every link that came back on time
towards a relay's room for more, and cut a trial to a second (`dff56d7c`). In the model no link then lagged by 2 s. On the machines it was much worse, since after any hiccup every relay joined every link that was still late.

| Relays, with that cure and paced accepts | Result |
| --- | --- |
| 150, started at once | 148 links were fresh after 25 s. But the leader was full, and gave way five times in a minute for being out of reach |
| 15, and 135 more over nine seconds | 17 terms in three minutes |
| 15 | One election, and then 4,050 connections for good |

So a link counts only from its second rescue, and a trial lasts 4 s again. In the model the pretenders then delay proofs for the first 10 s, and never after.

With that (`68657bcd`), 15 relays and then 135 more left all 150 links fresh, in one term, with about 2,060 connections. The drill loaded its 186,000 accounts with a clean audit,
but a sender's tunnel was full and its connection to the conductor timed out, so nothing was measured. **Killing the venue's leader then cost five elections in 35 s,** with no load.
Each successor held 2,700 to 5,000 connections, and gave way for being out of reach.

## Sixty ledgers, measured

These are of `80a5ce8d`, on 24 shared virtual machines with IFMA, 2 ms apart. Ten of 8 threads each held 30 collateral replicas, 12 observers and 6 relays for every link. Six machines sent the load of `bench/many-ledgers.toml`, with 60 ledgers.
The hosts took up to 0.8 threads from the venue's machines, and 3.6 from one of the others. Both runs passed with a clean audit.

| Accounts at the venue | Served, % | Lock to margin p50; p99, ms | Order p50; p99, ms | Proof p99, ms | Slowest seizure, ms |
| --- | --- | --- | --- | --- | --- |
| 186,000 | 99.94 | 50; 237 | 32; 545 | 149 | 465 |
| Twice that, since the second run used the same ledgers | 100 | 49; 119 | 37; 123 | 83 | 514 |

The venue's leader had about 1,000 connections, and its machine used 3.6 threads. The collateral ledgers used about 48 threads in all, and 20 of them with no load.
The first leader, whose host was the slowest, gave way during the second loading. Killing its successor, with no load, cost one election of 98 ms, and every link was fresh 25 s later.
## A crowd at a new leader

`replica/tests/replica/crowds.rs` runs the real replicas and clients on the simulated network, with ports as Linux has them: a queue of 4,096 that keeps the connections of callers who have left, and drops attempts when it is full.
Each port takes a fixed number of connections a second. 150 clients stand for relays, with 14 lanes each, or 23 for the links that they take up after an election. The rate on the machines, with paced accepts, was never measured.

It showed two faults.

1. **Clients lengthened the queue that they waited in.** After 0.5 s a connection tried a follower, which dialled the same port. After 4 s it started again at the back. Once the queue took over 4 s, the leader served only callers who had left.
   The detours also kept all four followers' ports as busy as the leader's.
2. **A full queue looked like a blocked port.** The followers' own attempts were dropped, so the leader gave way. Any caller could move the leadership like that.

Now a connection that has reached the port waits for up to 20 s, with no detour, while that replica answers the client's surveys directly. And a leader that takes over 100 connections a second does not count as blocked.

| Lanes; connections a second | Handshakes alone, s | Before | With both changes |
| --- | --- | --- | --- |
| 2,100; 2,300 | 0.9 | 1 s | 1 s |
| 2,100; 500 | 4.2 | 5 s | 5 s |
| 3,450; 500 | 6.9 | 13 s | 7 s |
| 2,100; 250 | 8.4 | 992 lanes after 35 s | 9 s |
| 3,450; 250 | 13.8 | 987 lanes after 35 s | 14 s |

These are the times from the kill until every lane is connected, in single runs. In the last row, waiting alone also gave 14 s, and the leader's rule alone 993 lanes.
Callers that keep the queue full cost an election in 15 s without the leader's rule, and none with it. Relays of 0.4.0 still dial again, so they can jam the queue, but cost no election.

**The five elections themselves were not reproduced.** In the table's runs the queue collapsed with one election. A first model, whose queue could overshoot to 5,600, had a second, and then no lane connected at all.
The model has no processor time, so open connections are never answered late. If they wait over a second, a client drops its survey's connection and dials as before. The machines have not been run again.

| Not chosen | Why, by reasoning |
| --- | --- |
| A few openings at a time for each client | It bounds the queue too, but a distant relay would need several rounds after every election |
| Waiting whenever surveys are answered, even before the port has taken the connection | A firewall that passes only established connections would delay a detour from 0.5 s to 20 s |
| A longer limit for every opening | A client would stay that long with a path that was cut |
| Fewer places for forwarding | The followers would still make each handshake before they refused it |

With 4,500 lanes, which is more than a leader takes, refused ones dialled again at once and kept its port busy, with no election. That was run only before the changes, which do not touch it.

`honest-relays-crowd-out-the-venues-leader`, with 24 relays of 10 links, passed before the changes (a release build, 123 of 123 orders within 2 s) and after (a debug build, 110 of 110). No link was stale.
Each ran once, on four threads of a machine whose load average was about 300.

## A second reading of the relays' choice

`1713dfc1` loosened two tests to fit its longer trials: one ignored the first 10 s, and one allowed 4 s where it had allowed 1.2. A reader who had written neither drove one honest relay's real `Choice` for ten minutes, from five seeds.
A link is on time one round after it is taken up, which flatters the relay. The shares are of links and rounds with a lag over 2 s, and the brief allows 1% of proofs.

| The other relays | Links | Worst lag, s | Late in the first minute, % | In ten, % | Last late at, s |
| --- | --- | --- | --- | --- | --- |
| Any of these | 4 | 1.0 | 0 | 0 | |
| Stop | 150 | 1.8 | 0 | 0 | |
| Work only while it is there | 40 | 2.8 | 0.5 | 0.05 | 2.6 |
| | 150 | 4.0 | **1.9** | 0.19 | 3.8 |
| The same, but keep half of the links on time with a low count of relays | 10 | 4.8 | **2.9** | 0.47 | 524 |
| | 150 | 6.8 | **5.4** | 0.69 | 529 |
| Stop just after two thirds of the ledgers go down | 10 | 4.6 | **4.1** | 0.41 | 4.8 |
| | 150 | 5.2 | **4.8** | 0.48 | 5.4 |

So the promise holds over ten minutes in these cases, and not over one. "Never after", above, is wrong: links that are on time and seem short of relays use up trials, so the delay returns when a stay ends.
The first test now ignores only 4 s, and `pretenders_make_under_one_link_in_a_hundred_late_in_any_minute` is expected to fail.
The choice was left alone, since its last change drew a crowd that only the machines showed. A relay that is given at most three links never chooses, so one such relay for each link keeps the promise.
