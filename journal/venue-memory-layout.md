# Making the venue wait less for memory

## The problem

Late in the slide of `cascade` the execution thread was full on all five venue replicas, at 80,000 orders and up to
36,000 seizures a second. A profile was flat: about a third of the time was in persistent B-trees, an eighth in the index
of results for resends, and nearly all of it was waiting for memory.

A whole cluster is a poor place to measure that, so `cargo bench --bench replay` (`bccb141`) executes a saved record of a
real `cascade` on one thread, and fails if any block does something else than it did. Every change below passes it, so
none alters a result, and a log written before them replays the same.

## What was tried

The figure is how busy the thread was in the slide's worst five seconds. Each pair ran side by side, once, on a 32-thread
AMD EPYC (Zen 5) with a load of 40 or more, where runs of one build differ by a tenth. Compare along a row only.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Real prefetches for messages, makers and queues; claims in 65,536 small trees; liens and order ids in hash indexes (`a314943`) | 60% | 49% | Yes |
| Each rank's holders in a bitmap, not one tree of 2.4 million entries (`59454c9`) | 46% | 38% | Yes. Over the whole record the gain was 8% |
| One account to a copy-on-write page, not four (`e3928ad`), in a frozen second | 79% | 66% | Yes |
| Also smaller pages of orders and index buckets, in the same second | 66% | 58% | No: no gain in the three other frozen seconds |
| `target-cpu=x86-64-v3` | 46% | 47% | No |
| One codegen unit, and no overflow checks in dependencies | 46% | 46% | For the curve arithmetic only (`9ad3760`): all checking took 8% less |
| Transparent huge pages | 53% | 47% | No, see below |

Leaving the indexes out of a frozen copy (`352ebe7`) took the whole replay from 24.2 to 23.2 s, which is within the noise. It
stays because a write then copies less. Fewer stripes of seizures showed no clear gain.

The losers differ by a constant or a flag, so they have no commit.

## Wrong guesses

- **Huge pages** helped the replay by about a tenth, and did not help the cluster. Offered 380,000 orders/s, it served
  361,000 and 370,000 without them and 326,000 and 348,000 with, in turn. [memory.md](memory.md) has the likely reason. A first
  comparison was of one binary with itself, through a failed edit, and "showed" a gain of 7% in one pair.

## Not built

- **Fewer seizures.** A breach costs about eight, because seizing cures it until the next fall. Seizing ahead of the debt
  would take more than is owed. Any such rule would also have to be versioned, or a replica would replay its old log to
  another result.
- **Caching decompressed keys.** Half of a signature check is two square roots, one of them for the key. Saving it, about a
  fifth of all checking, needs our own batch equation, since `ed25519-zebra` takes only key bytes. `ed25519-simd` has such a
  cache, but runs only with AVX-512 IFMA and has no fallback.

The profile is still flat, with no function above 8%. What is left is the account itself, about 1.5 kB spread over four
allocations, and the books.
