# Checking a signature once, and not five times

## The problem

In `cascade` on one machine, checking the venue's signatures five times took 9.5 of the 26 cores in use
(`stages-on-one-machine.md`). The promise to keep is that no single replica or gateway can forge a trader's command.

Taking the leader's word breaks it, but shows the most that can be gained. On a Zen 3 without AVX-512 IFMA, `5d10494` did that.
The venue's five replicas fell from 13.5–13.8 cores to 8.9–9.3, orders served rose from 79–88% to 99–100%, and the median
from lock to credit fell from 131–172 ms to 22–26. It was undone.

## The options

- **Authenticators,** as in PBFT. The client adds a MAC for each replica, and a follower checks the signature only if its MAC fails.
- **A vouching follower.** The four followers take turns to check a block, and tell the others its hash. A replica checks
  for itself after 20 ms, or at once if that follower has been silent for 100 ms. `72c1ee7` has the code, and runs either design.

The floor is one check at the leader. Processor microseconds on a busy Zen 5, from `cargo bench -p tidewater-wire`, as medians of five:

| | With IFMA | Without |
| --- | --- | --- |
| A signature, in batches of 96 | 12.7 | 17.6 |
| A follower's check of a MAC, with the two hashes that any command needs | 0.8 | 1.0 |
| A follower's key exchange, once for each signer | 25 | 38 |
| A client's signature | 17.6 | 19.7 |
| A client's authenticator | 2.5 | 2.6 |
| A client's first one for a ledger | 131 | 196 |

So beyond the leader's check, a command costs under 7 µs in all with authenticators, and 13 to 18 with a voucher.
A new signer costs 230 to 350 µs more, which about 30 commands repay.

## Measured

These are 8-second cuts of `cascade` with one collateral ledger, run alternately on 12 cores of a host that builds kept saturated.
Every audit was clean. IFMA was turned off in a patched copy of `curve25519-dalek`. **Processor time is resolved, and most latencies are not.**

Each venue replica was held to two cores, and the leader had its two to itself. There were 20,000 orders/s from 7,500 traders, which is
`cascade`'s 22 orders a trader. A follower's checks are its pool's time for each command, which includes decoding and proofs. Its wait is the mean from commit to execution.

| | A follower's checks, µs | Its wait, ms | Venue, cores | Load, cores | Lock p99, ms | Order p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| **Without IFMA** | | | | | | |
| Every replica checks | 31, 23, 26 | 49, 28, 3.2 | 4.2, 4.1, 5.3 | 1.4, 1.2, 1.4 | 377, 643, 73 | 5,505, 774, 60 |
| Voucher | 12, 20, 10 | 6.3, 28, 1.6 | 4.1, 4.0, 4.6 | 1.4, 1.2, 1.5 | 202, 569, 40 | 206, 1,122, 32 |
| Authenticators | 4.8, 4.5, 4.9 | 4.7, 3.6, 0.8 | 2.9, 3.2, 4.2 | 1.5, 1.4, 1.6 | 311, 224, 62 | 5,210, 1,548, 90 |
| The same, with no key derived at the start | 5.2, 4.8, 5.7 | 3.7, 4.2, 0.6 | 3.5, 3.2, 4.4 | 1.7, 1.6, 1.8 | 393, 231, 54 | 399, 2,245, 50 |
| Voucher, one follower dead | 16, 17 | 5.5, 2.1 | 3.7, 4.2 | 1.4, 1.5 | 208, 88 | 212, 143 |
| Authenticators, one follower dead | 4.6, 5.1 | 2.0, 0.5 | 3.1, 3.8 | 1.4, 1.6 | 234, 63 | 293, 49 |
| **With IFMA** | | | | | | |
| Voucher | 9.8, 8.2 | 9.6, 1.6 | 3.4, 4.5 | 1.3, 1.5 | 281, 57 | 260, 50 |
| Authenticators | 4.1, 4.1 | 2.2, 0.6 | 3.4, 4.3 | 1.4, 1.6 | 163, 45 | 223, 40 |

The first two columns cover seconds 2 to 7, by which time even a cold follower had keys for 98% of commands.
Without IFMA, order p99 was worse with authenticators than with a voucher in all three pairs. It was better in three of the other four,
and no cause was found.

With no replica held, 30,000 orders/s and 36,000 traders, who send only 7 orders each, **the two designs tie**:

| | Venue, cores | Load, cores | Lock p50, ms | Lock p99, ms |
| --- | --- | --- | --- | --- |
| Every replica checks, with IFMA; without | 5.8, 6.2; 6.3, 6.9 | 1.9, 2.0; 1.8, 1.9 | 49, 44; 65, 67 | 127, 122; 161, 176 |
| Voucher | 4.7, 5.4; 5.1, 5.2 | 1.9, 2.2; 1.9, 2.1 | 34, 27; 25, 42 | 126, 52; 57, 342 |
| Authenticators | 5.0, 5.3; 5.0, 5.5 | 2.2, 2.2; 2.0, 2.2 | 25, 26; 25, 30 | 69, 91; 87, 78 |
| The same with no key derived at the start, without IFMA | 5.0, 5.4 | 2.6, 2.7 | 30, 40 | 128, 200 |

## The choice

Authenticators. A follower does half the checking or less, its blocks waited less for execution in all seven pairs, and neither changes when
another follower is slow or dead. A voucher's timeouts feed on overload: in its worst run followers checked 73% of commands, and not 25%.
Forging a command that a quorum runs takes three replicas, where a leader and a voucher would be two.

The price is real. Clients do a seventh more work, a command is 40 bytes longer in the log, and loading a drill takes up to twice as long.
A lying leader and a lying client together can split the followers, which a voucher would not allow. [The protocol](../docs/protocol.md#who-sent-a-command) lists each lie.

## Decisions inside it

- **No block waits for a key.** A stranger's signature is checked, and its key is derived afterwards at low priority, at most 8,000 a second.
  Deriving it in place would let new keys with bad MACs triple a follower's work, unseen by the leader.
- **MACs are 8 bytes.** Only a leader can try a guess, every try is in the log, and the first wrong one raises an alarm.
- **Authenticators follow the block in a log entry,** so records, the audit and the history never carry them.
- **A stored verdict is the hash of an entry and the replica's identity.** A mark of "checked up to this index" would be smaller, but it must be
  synced, and kept true through truncations, rebuilds and restores. A hash needs none of that. Proofs' certificates are still checked on a replay.

## Wrong guesses, and what is left

- Authenticators were expected to win by far. Followers' checks did, but the whole system's processor time barely tells the designs apart,
  since clients pay for part of the gain and a replica with time to spare makes more, smaller blocks.
- Two attempts at the two-core runs measured the wrong thing, and were dropped. One put the load generator on the cores that were building, and one let it share the leader's.
- A table of multiples of each replica's identity should cut a client's first authenticator to about 60 µs, for 5 ms at its start. It was not built.
- The leader's own check is now the largest cost: see [the library](signature-library.md).
