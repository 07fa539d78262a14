# Cheaper checks of the same signatures

## The problem

Checking signatures, with the decoding and hashing around it, was the largest cost in `cascade`: about 5.4 of 17 cores in the crash. The aim was to save two, with no change in who checks what.
These are cores in a profile of the late crash, on a Xeon with AVX-512 IFMA.

| Who | Curve arithmetic | The rest | What it checks |
| --- | --- | --- | --- |
| The venue's leader | 1.06 | 0.34 | 80,000 trades a second |
| Its four followers | 1.44 | 0.86 | The same trades once more, and every block four times |
| Fifteen collateral replicas | 0.68 | About 0.2 | 6,000 commands a second five times, and certificates |
| Eight observers | 0.46 | 0.39 | Every block |

**The followers' pools take more than the leader's because they have two jobs.** Between them they repeat the leader's check, which is 1.4 cores. Each also decompresses, decodes and hashes every block,
and checks its attestations and certificates, which is 0.22 each.

## The floor

Two replicas must check each trade. With `curve25519-dalek` a check takes these microseconds, as medians of 61 interleaved rounds on a busy host.

| Signatures; keys | 20; 20 | 80; 65 | 120; 93 | 160; 120 | 256; 180 | 512; 330 |
| --- | --- | --- | --- | --- | --- | --- |
| The multiscalar multiplication | 9.4 | 8.1 | 5.7 | 5.1 | 4.3 | 4.1 |
| Decoding R, SHA-512 and scalars | 5.5 | 5.5 | 5.5 | 5.5 | 5.5 | 5.5 |

So two checks of 80,000 trades need 1.6 cores, and only in full batches. Each batch also costs about 20 µs for its doublings, and 4 µs for each key.

## What was changed

One full-size run measured the first two. A temporary build changed its settings every second, in a cycle of four, and the profile of the 40 s peak was split by setting. So each column has ten seconds, spread over the whole crash.

| | Before | One batch for a block | And batches of about 195 | And full batches |
| --- | --- | --- | --- | --- |
| **The product's cores** | **17.16** | **16.75** | 16.06 | **15.61** |
| Of which curve arithmetic | 3.66 | 3.33 | 2.95 | 2.88 |
| The leader's checks | 1.26 | 1.25 | 1.03 | 0.99 |
| The followers' pools | 2.09 | 1.99 | 1.65 | 1.58 |
| The observers' pools | 0.77 | 0.56 | 0.54 | 0.54 |
| Execution at the venue, seven times | 2.98 | 2.98 | 2.81 | 2.67 |
| The leader's median batch | 96 | 97 | 195 | 256 |
| Its gathering, ms, median; p99 | 1.0; 2.6 | 1.0; 2.3 | 2.3; 3.5 | 3.2; 4.6 |
| Its check and attestation, ms, median; p99 | 2.1; 7.3 | 2.0; 6.8 | 3.2; 7.2 | 3.7; 8.5 |

**One batch for a block saves 0.4 cores.** A block's commands, its attestations and each certificate had a batch each. Now `Verifier::together` does the work as if every signature were good, and then checks them all.
If that fails, the result is dropped and the work is done again part by part, so the verdicts are those of before. Entries that an observer or a replay checks in one job share the batch too.
A block with a forgery or a false attestation is decoded twice, and costs one more batch.

**Full batches save 1.1 cores.** The gap after a batch is now 20 µs for each trade in it, from 1 to 3 ms. From 50,000 trades a second each batch makes the next one larger, until they are full.
Half of the gain was not foreseen: there are fewer attestations, and blocks are fewer and execute more cheaply. **The price is about 2.7 ms on a trade at such rates.** At 40,000 a second the median batch went from 47 to 54,
and gathered 0.1 ms longer. Proofs, prices and a collateral ledger's commands wait as before. [Gathering](attested-trades.md#measured) had lost once, when separate runs could not tell its gain from noise.

**The entries of one append share a batch.** A follower that is sent several at once checked each by itself. This matters only where the log comes in batches, and its gain was not measured.

**Fewer copies.** One buffer holds a batch's signed bytes, and short hashes are inlined, which takes a command's three from 0.41 µs to 0.31. In `cargo bench -p tidewater-wire --bench signatures -- blocks` the gain was within the noise:
1.32 to 1.39 µs a command before, and 1.17 to 1.30 after, in blocks of 240. In blocks of 2,000 there was none.

## What lost

**Our own arithmetic, with a point in each vector lane.** `e2fd922d` has it: about 450 lines for AVX-512 IFMA with no `unsafe`, tested against big integers and dalek. It may only pass a batch, and dalek makes every refusal.
These are microseconds a signature for the whole check, from one run of the benchmark for each, on a busy host. It was not run in a cluster.

| Batch | 3 | 8 | 24 | 96 | 256 | 2,048 |
| --- | --- | --- | --- | --- | --- | --- |
| dalek | 29.5 | 21.9 | 18.6 | 17.9 | 13.9 | 13.2 |
| In lanes | 17.7 | 12.7 | 8.6 | 7.3 | 5.4 | 5.6 |

By those ratios it would save about 1.7 cores more, and it needs no cache of keys. **It was not merged.** It is a second implementation of the curve, which no cryptographer has reviewed, and it can accept a forged order.
It also does nothing without IFMA.

| Option | Why not |
| --- | --- |
| A hint from the leader, to spare its attester the decoding of R | dalek cannot make a point from its coordinates. `solana-ed25519` 0.3 can, but only with three inversions, and it has no IFMA backend |
| `commonware-cryptography-curve25519` 2026.10, `ed25519-simd` 0.1 | [As before](signature-library.md): one is ALPHA and prefixes every message, and the other needs a binary built for IFMA |
| A larger cache of keys | A wrong guess. The leader spends 4.4 µs a signature on square roots, and one takes that long. So it decodes R and hardly any keys |
| Observers that take the replicas' word | It would save about 0.3 cores. But an observer reads one follower's log, and a forged command can commit. It would serve that command's record for half a second before any hash differed, so one liar could forge a command for the history |
| Attesting a collateral ledger's commands | Two replicas could then forge a payment |

The last two were judged, and not built.

## What stands in the way

Curve arithmetic still takes 2.9 cores. About 1.6 is the floor above, and 0.65 is five checks of small batches on the collateral ledgers. Half of a check in a full batch is the square root that decodes R, which dalek takes one at a time in scalar code.
A stable library that takes eight at once, and chooses its instructions at run time, would halve all of it.
