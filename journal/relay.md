# What a relay remembers, and what it merges

**Problem.** A receiver answers a proof as soon as it is queued, which keeps a commit off the relay's path, but a new
leader may have lost it. Going back to the source costs a connection and, on a lagging path, the whole lag again.

**Chosen.** Each lane keeps its last 160,000 messages or so in memory, and after any setback asks for the cursor and
resends from there. It goes to the source only if they do not reach back far enough. Losing them loses nothing. With
three relays and four leaders killed in turn, each backlog lands within a simulated second.

**Merging.** Under load every block has a checkpoint, so most runs are a few messages under a certificate that is
larger than they are, and a thin path would fill with certificates. Runs that are already waiting are joined under the
newest one. Nothing waits to be joined. Through a path that takes 300 ms a proof, 200 runs land within a simulated
second of the last, where one at a time they would need a minute.

**What failed.** The first version noticed a lost run only from the gap before the next one, so the last run before a
quiet spell stayed lost. A test that drops every fifth run showed it. An empty run now counts as a statement that its
checkpoint's messages came before it. The ordinary lane had no empty runs at first, and now has one every three paces.
The same test covers all three lanes.

## What full-size drills found

At `1f3cc4d`, two scenarios missed because of the relay. Each was then cut down to 4,000 traders, keeping its events,
and run once before and after a change, on a busy machine.

- **`lagging-relays`** took 33.5 s to drain at full size. A minute of lag is one certificate for each block of that
  minute, and nothing joined them: only runs in a queue of 64 ever were. The relay now reads ahead and joins as it goes.
  Making the drill's lag join what it lets go as well took the small copy from 7.4 s to 0.8 s, but that eased the fault
  and not the product, so it was taken out again. The cure is at the receiver, below.
- **`mass-breach`** took 16.6 s to its last seizure. The guess was those same certificates, and it was wrong: the small
  copy went from 15.4 s to 17.8 s. The 6,000 accounts cause about 20,000 seizures, since each further fall is seized
  again, and most are on one ledger whose lane had a sixth of the megabit. Ordinary lanes now give way while any lane of
  seizures is behind and moving, which gave 6.9 s.

The figures below are single runs on a 32-core machine that other builds shared. A *cut-down* scenario has 30,000
traders, the full rates and backlogs, and shorter waits. [Performance](../docs/performance.md) has the full-size runs.

## A minute of lag arrives at once

**Problem.** The receiver checked, logged and checked again on every follower one certificate for each block of the lag.

| Option | Verdict |
| --- | --- |
| Skip what is applied or proposed before any signature | It did so already. Every one of these certificates is news to it |
| Join in the relay, after the lagging path | Not built. It helps only if the lag lies before the relay, and only with this relay |
| Queue unchecked runs from all relays, and check the newest | Not built. One false message would spoil an honest relay's runs, and nothing would say whose it was |
| Join what has arrived together on one connection (2782ba2) | **Chosen.** Cut down to 25 s of lag, the drain took 0.44 s |

A relay can spoil only its own joins, and if a join is refused its parts are judged one by one, so no answer depends
on how the bytes happened to arrive. The relay's window of 32 proofs limits a join to 32. A wider one was not needed,
and on a thin path it would fill the socket with certificates that the relay could have joined.

**At full size it still misses.** The drain took 2.70 s, and `proof_p99` may be 2 s. Certificates no longer matter: the
held seizures all land at once, and their results, some hundreds of thousands, queue for the venue's execution thread
behind a minute of locks and releases. Results count as unhindered proofs, so `proof_p99` is the drain. Keeping
unconfirmed seizures in stripes, as claims are, took a saved drain from 1.51 to 1.14 s (the best of six each, side by
side), and with other work on the venue the scenario to 2.29 s. Fewer seizures to a breach would cut it at the root.

With the faster venue it was on the line: 1.76 s at `fafd886`, and 2.11 and 1.74 s at `de45155` on another Zen 5. The execution thread was
full from 0.4 s on, with 386,000 results. A saved record of the last run was replayed, with three builds side by side on a loaded machine:

| The 2.4 s of the drain, orders included | Thread's time |
| --- | --- |
| `de45155` | 2.69 s |
| An account's claims and seizures in short lists, not small trees; one search for a result, not three; no fetch of its lien | 2.43 s |
| And no second fetch of positions for an account that has just been valued (`f7e55f1`) | 1.92 s |

Runs of one build differ by a fifth there, and the last build took 1.9 to 2.7 s in three more rounds. Neighbouring buckets for consecutive
liens, with whole lists fetched ahead (`e2d8a45`), took 500,000 locks from 0.82 to 0.68 s (medians of five, whose ranges overlap), and made no clear
difference to results. Every block of the record does what it did.

On a quiet host, `6ab8316` then took 1.70 s, in one run. On [a busy one](missed-goals.md#a-busy-host), `proof_p99` was 2.88 s before and 2.18 s after, in one run each,
and a build had run beside the first until shortly before its drain. Not reviewing an account when its seizure merely succeeds might save a
quarter, but changes the block in which a breach is found, so it needs a versioned rule. It was not built.

## Orders give way

On that host `short-stall` missed P5's two seconds as well. Orders take 40% of the thread there, and a promise comes before a goal for latency.
So while a lane's backlog would not land in time at its rate so far, orders go in one block each `pace`. Three runs each, the last two in turn:

| `short-stall` | `proof_p99`, s | `drain_max`, s | `order_p99`, ms |
| --- | --- | --- | --- |
| Orders never wait (`0bf6d47`) | 2.26, 1.98, 2.06 | 2.77, 2.62, 2.57 | 252, 31, 26 |
| They wait if it would take over 1.3 s (`d4231e9`) | 1.46, 1.65, 1.56 | 1.97, 2.17, 2.13 | 758, 819, 815 |

The second was kept, with 1.5 s, so that a machine which can meet both goals should hold nothing. The first run of all met the hash of the state, which
all five replicas take at the turn of each minute.

**It did not help `lagging-relays`,** which took 2.49 s, and 2.74 s under a profiler. For its first second, proofs arrive no faster than blocks take them, so the leader sees
no backlog. After that the thread is full even with a third of the orders. With 1.5 s it took 2.26 s.

**Wrong guess: a quiet host did hold orders.** At `6ab8316` the backlog of `short-stall` landed in 1.51 s, and `order_p99` was 350 ms. With the rule off, a 32 s cut of
it gave 1.48 s and 16.5 ms. A trace of each block showed that the first 300 ms are a fifth slower than the rest, so an early estimate says late of
a backlog that is not. The rule now waits until even a quarter more speed would only just land it within 1.7 s. It counts messages and not bytes,
since a seizure's result is small and dear, and it takes all lanes together, since they share the thread. One limit, of 3 s in any 10, covers all backlogs.

Waiting has a price on a slow machine, where orders should have given way sooner. The rule also cannot see results that have yet to arrive, though the
seizures in flight would tell it how many there will be. That was not built. On a busy host, `lagging-relays` took 3.57 s under the old rule, and 2.93 and 3.10 s under
the new one (`5c89f01`). On a nearly quiet host it still holds orders in `short-stall`, whose drain then takes 1.8 s.

## The window, and three trees

**Problem.** `lagging-relays` still failed on a busy host. The blame had been on the seizures' results, and the cure was thought to be a versioned rule.

**That was a wrong guess.** A saved record, counted by tenths of a second, showed the results landing at 1.6 µs each, in the last third of the drain.
Before them, the minute's 180,000 locks and releases took 2.4 s. They came in proofs of about 190 messages, 200 a second on each link, which is
the relay's window of 32 short proofs once a round trip. So the leader saw no backlog, and orders did not give way until 2.7 s.
A profile with call stacks then put about a quarter of the thread in three B-trees. It had looked flat because their time is spread over many functions.

| Change | Verdict |
| --- | --- |
| Join in the relay, after the drill's lag | Not built, for the reason above: it would ease the fault |
| Widen the window while no call has waited 25 ms (`2ca4da3`) | **Lost,** to a reading. It opens before any answer, so a path of 1 Mbit/s could queue 2 s of certificates |
| Widen it to as many as were answered in the last 50 ms | **Chosen.** A thin or distant path keeps 32, and gains nothing |
| Unconfirmed seizures in a hash index, liens by expiry in short lists, and totals by expiry in rows (`5e3bf5e`) | **Chosen.** Replayed side by side, once, the drain's three full seconds took 1.32 s of the thread against 1.67 s. Every block did what it did |

The same reading found that a gateway would make a lane wait 20 ms for each of a wide window's refused proofs, after a rotation of keys. So a lane
now closes its connection on a setback while the window is wide. A test shows that the lane resumes, but none does so through a gateway. The hash index keeps its size, about 85 bytes for each seizure at the peak.

The two builds ran alternately on a 68 s cut of the scenario, at full size. Eight processes wrote to random memory beside them, to stand in for a busy host.

| Each run, in order | `5c89f01` | `1cac0bb` |
| --- | --- | --- |
| `proof_p99`, s | **2.28**, 1.83, **2.15** | 1.65, 1.58, 1.65 |
| `order_p99`, ms | 420, 332, 561 | 463, 590, 778 |

Orders wait longer, since they now give way in time. The real host has been busier than this stand-in, when the old build took up to 3.5 s, and the new one has not met it.

`short-stall` did not gain: its cut drained in 1.78 s before and 1.80 s after, once each, since liens that expire together were already cheap to add.
A second search for each of them took 0.1 s of that, and `1cac0bb` spares it. `cascade` ran alternately too, with no added load. Its
`lock_to_credit_p99` was 66, 39 and 44 ms after, and 49, 54 and 64 ms before, which is within the noise. One run of `2ca4da3` had 90 ms.

## Seizures through a megabit

A seizure is 31 bytes and a certificate about 500. The breach's seizures need over four seconds of the path whatever
the relay does, so the work was to stop spending it on anything else. `seizure_max`, cut down:

| Build | What had the path | Slowest seizure |
| --- | --- | --- |
| Before | A lane had precedence only from its second long run, so releases had half of the first 1.5 s | 8.00 s |
| aab0b64 | Precedence from the first run, and other links' empty proofs are dropped meanwhile | 6.78 s |
| c0bed00 | Other links' short runs are spaced out and so joined, empty or not | 5.60 s |

**Wrong guess.** Empty proofs looked like the whole of the waste. But traffic causes a few hundred seizures a second
at all times, and a link with such a trickle sent a certificate for every few, back to back.

**A trap.** Giving precedence at once would let a link whose proofs are always refused renew it with every retry, and
hold all releases for good. Precedence therefore ends with the stream that claimed it.

Packing a run's messages would probably cut the bytes by half or more, since neighbours differ in few. It needs a second
encoding of a proof on the stream, and was not built.

## Half a million messages

The source, the relays and admission are all far ahead: the drain is the venue's execution thread, which is about nine
tenths busy throughout, a third of that on orders. So a drain and the orders beside it compete, and an order waits
behind whatever is in the log before it.

| Change | Effect |
| --- | --- |
| A block takes one run of locks, and none while two wait for execution (a1d5384) | The worst second's `order_p99` fell from about 500 ms to about 130, though records were also compressed in between. The drain was unchanged |
| Runs are hashed on the pool, and a new lien looks up no claim (140833c) | Executing a saved drain again took 1.05 s where it had taken 1.23 s, the best of five each. Runs varied by more than that |
| A backlog never makes a block count as full (40bff78) | **Lost.** The drain took 2.37 and 2.23 s against 1.90 s, and the worst second's orders 66 and 46 ms against 49. The other run of the winner met a stalled machine |

**What failed.** The first limit was for a whole link, and so made a seizure wait for releases to be executed. The
test in which a seizure overtakes a backlog caught it. It is now for each lane.

The same blocks take about twice as long in a cluster as alone on one core, where five replicas do not compete for
the caches. What remains of the profile is flat: inserting into the claims' trees, and first touches of new memory.

## More relays

Each relay that goes straight to a leader brings it every proof, and all but the first are dropped before any signature is checked.
In 8 s of `steady` at `0bf6d47`, once each, with 1, 3 and 12 relays, the venue leader's networking thread used 0.81, 0.80 and 0.91 cores, and a
collateral leader's 0.41, 0.40 and 0.51. Relays behind a gateway share one delivery.

## The hops of a lock

With every process 40 ms from every other, a lock makes eleven trips of 20 ms: to the leader, two for the commit, its
announcement, the signatures, to the relay, to the venue's leader, two for that commit, its announcement, and the feed.
None is a repeat or a poll, and the relay waits for no answer. Waiting for a block adds up to 5 and 2 ms.

The two announcements could go if followers sent their acknowledgements to each other, and so learned of a commit
when the leader does. That is twelve more messages a block, and a second way to commit beside the library's, for
40 ms. It was not built.

## Flow control, as it stands

Runs that continue one another prove the same under the newest of their certificates. A relay joins those
that wait for a slow path, and a receiver joins those that arrive together on one connection, so a
backlog costs few signature checks however many blocks it came from. On each lane a relay may have 32 proofs
unanswered. It may have up to about 250 short ones, if as many were answered in the last 50 ms.

While a relay is behind with the seizures of any link, its lanes of releases wait, and its other lanes
of seizures send at most four times in each `stale_after`. A lane that stops moving loses that precedence
within three seconds.

Both ends keep the age of each lane's oldest unacknowledged message, to within one `pace`.
