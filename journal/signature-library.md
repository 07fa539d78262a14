# Which Ed25519 library

## The problem

In `cascade` five venue replicas each check 80,000 signatures a second. A profile of the whole machine put
signature checks first, at 9.5 of 25 busy cores.

## Options

Microseconds of thread CPU time a signature: 3,072 distinct keys, 114-byte messages, one run on a busy Xeon
with AVX-512 IFMA, so gaps under 30% are noise.

| Batch | `ed25519-zebra` 5.0.1, IFMA backend | `commonware-cryptography-curve25519` 2026.10.0 | The same, portable backend |
| --- | --- | --- | --- |
| 1 | 48 | 92 | 249 |
| 3 (a certificate) | 29 | 32 | 107 |
| 16 | 20 | 9.6 | 58 |
| 64 | 19 | 7.1 | 28 |
| 256 | 15 | 6.7 | 22 |
| Signing | 17 | 8.2 | 28 |

`ed25519-dalek` was never a candidate: its batch and single checks disagree on edge cases, so a leader and
a follower that batch differently could disagree about a block.

## The choice

zebra stays. The other library would free perhaps five cores in `cascade`, which is the largest single gain
known, and it was turned down for three reasons:

- Its authors mark every public item ALPHA, and a verifier's false accept is a forged order.
- Without IFMA it is 1.5 to 5 times slower than zebra is with it, and certificates gain nothing even with it.
- It signs only messages with its own length prefix, and brings about 45 more crates, two of them C libraries.

It was measured by itself and not built into the product, so the five cores are an estimate. It is worth
another look once it leaves ALPHA. Every check goes through `wire/src/crypto.rs`, but the prefix would change
the signed bytes, which is a breaking change for clients.
