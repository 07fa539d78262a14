# Checking a trade twice, and not five times

## The problem

At the peak of `cascade`, five checks of each signature take about eight cores. [MACs](bugs/consensus/macs-split-the-followers.md) were cheaper, but a verdict then
did not rest on the log. No single replica may forge a command, and the audit must be able to check everything again.

## The options

Microseconds are for one order over five replicas, with AVX-512 IFMA and without. They are sums of parts measured in prototypes, in batches of 256.

| Design | µs | Verdict |
| --- | --- | --- |
| Five checks | 54, 92 | |
| A fork of dalek, with hints, 63-bit weights and multiples of each key | 30, 56 | A fork to keep |
| Our own curve arithmetic, with a point in each vector lane | 19, 42; with hints 16, 33 | Ruled out: 950 lines of `unsafe` would guard the money. It took a scaled `cascade`'s venue from 2.38 cores to 2.03 |
| The same, with attestations | 9, 19 | Ruled out too |
| Attest every batch, and ask another follower if one is late | 23, 39 | It saved 2.4 cores at full size, but added 59 ms at a distance and needed a failure detector |
| Attest a block once it is in the log | Not built | No command travels twice. But the attestation is in a later entry, so followers execute late, and checkpoints wait for them |
| Attest a block between its cut and its proposal | Not built | The two checks run one after the other, and proofs wait behind them |
| **Followers pull batches, and a batch may go unattested** | 23, 39 at best | Chosen |

The chosen design sends each trade twice to one follower, which adds a quarter to what the leader sends. In return the two checks overlap, and no block waits.

## Decisions inside it

- **Credit in place of a failure detector.** A follower offers room for six batches each `pace`, which counts if it is [near](#on-a-full-machine). A timely attestation pulls one more batch, and a late one does not.
- **A batch names keys and generations.** So the early check needs no state, and execution only compares them with the seats. If they differ, it checks the trader's signature.
- **A member's hash covers its signature.** Otherwise a leader alone could log a true command with a signature that fails the audit.
- **A batch may span blocks,** since senders take turns. Each block lists the hashes of the absent members.
- **After a restore, operators confirm the holders.** Taking a link's repair for that would have saved a command, but a repair says nothing about identities.
- **The leader names the follower's key.** At first the follower did. With a made-up key it could move its batches' checks to every thread of execution.
- **A restore's own block is too late to start doubting.** A survivor could put a block before it, attested with a key retired after the backup. No verdict can tell, so a replica checks such blocks itself and stops.

## Measured

A machine of 32 threads that ran nothing else, without IFMA, ran a 20-second cut of `cascade` at full size, all at the peak. One build without LTO, `fc321446`, had a switch for each change.
The runs alternated, and every audit was clean. Its host was busy, and took away from 2 to 170 processor seconds in each set of runs, so the machine was saturated throughout.

| | Checks an order | Served, % | Venue, cores | Order p50, ms | Lock p99, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 5.0 | 99.2, 63.2, 81.3 | 14.4, 10.4, 11.8 | 143, 1,065, 1,122 | 309, 385, 369 |
| **Attestations** | 3.4, 3.6, 3.8 | 100, 99.7, 99.5 | 11.4, 11.4, 11.7 | 253, 406, 319 | 303, 440, 578 |
| And gathering each batch for 2 ms | 3.6, 3.2, 3.5 | 100, 90.2, 99.5 | 11.9, 10.7, 10.9 | 158, 549, 692 | 803, 659, 926 |

Only the first pair served alike, and there attestations saved three cores. They did not help a lock's p99.

**Two checks were not reached at first.** Simulated replicas made exactly two, but here 3,200 to 3,900 batches a run went unattested.

**Gathering lost, and was taken out.** It saved no cores that could be told from noise, probably because batches already grow with the checks that are running. In `distance` at half size,
where nothing was attested, it took the median order from 87, 88 and 88 ms to 89, 90 and 101.

## On a full machine

An offer counted only if its own round trip took 3 ms, and a batch waited 4 ms. So a busy follower passed for a far one, and each miss added four checks to the load that had caused it.
Now one quick round trip in 10 s makes a follower near, a batch waits up to 15 ms, and a follower is passed over only while it takes twice as long as the quickest. A far follower never has a quick round trip, so distance still adds nothing.

These are 11 s at the peak of `bench/faults-at-the-peak.toml`, on 32 threads without IFMA, in two alternate runs of each.

| | Checks an order | Batches missed | Cores of four followers' checks | Commands a second | Order p50, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 4.30, 3.88 | 2,099, 2,091 | 5.4, 5.4 | 66,900, 77,600 | 754, 485 |
| After | 2.08, 2.26 | 10, 26 | 2.7, 3.0 | 79,900, 80,000 | 80, 78 |

Of those 2.7 cores, 1.8 are the second check. The rest decodes and hashes each block, and checks its attestations and certificates.

**Overload still splits batches.** For some seconds after a restart there were 3.3 to 4.0 checks with no batch missed. Checked orders waited 200 to 370 ms and took turns by sender, so few of a batch shared a block.
The leader now checks only 10 ms ahead. A Merkle path for each member would make any fragment cheap to check, but could triple the bytes of an order, and was not built.
