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

## Remembering decoded keys

With [authenticators](checking-signatures-once.md) only the leader checks every signature, and that is its largest cost. zebra's batch takes keys
as bytes, and decodes each anew. `wire/src/batch.rs` states the same equation on `curve25519-dalek`'s public interface, with a cache of decoded keys.
It has no field or curve arithmetic. Its tests hold it to zebra's verdicts, on ZIP-215's 196 small-order cases, on mixed torsion and on every changed bit.
zebra still checks single signatures, and [AWS-LC signs](load-generator-speed.md#a-second-pass-at-full-size).

Processor microseconds a signature on a busy Zen 5, for Zipf traffic over 180,000 keys, as medians of five. Each cell is with IFMA / without.

| Batch | 3 | 8 | 96 | 256 | 2,048 |
| --- | --- | --- | --- | --- | --- |
| zebra | 20.9 / 33.0 | 18.3 / 24.9 | 15.8 / 21.2 | 11.9 / 16.9 | 10.3 / 13.3 |
| With the cache | 17.3 / 29.1 | 16.2 / 20.9 | 12.7 / 17.6 | 9.4 / 14.4 | 8.6 / 11.4 |

It gains 11 to 21%, for at most 30 MB. That was measured by itself, and not in a cluster. What remains is decoding each signature's R and the
multiscalar multiplication. Hints for R need a fork of dalek, and `ed25519-simd` needs a binary built for IFMA, so neither was tried.

## Shorter weights, and sums in parts

These are microseconds a signature for the multiscalar multiplication alone, with AVX2 on a busy Zen 5, as medians of 61 interleaved rounds. Decoding R adds 3.6.

| Signatures; keys | 12; 12 | 50; 42 | 65; 54 | 80; 65 | 160; 120 | 512; 330 |
| --- | --- | --- | --- | --- | --- | --- |
| 128-bit weights | 12.9 | 10.0 | 8.5 | 10.5 | 6.9 | 5.3 |
| **64-bit weights** | 11.7 | 8.9 | 7.4 | 9.8 | 5.9 | 4.5 |
| Also in parts of 64 terms | 11.7 | 8.2 | 7.7 | 7.9 | 7.3 | 6.5 |
| Or padded to 190 terms, where dalek changes its method (lost) | 36.9 | 11.1 | 9.2 | 8.1 | 5.9 | 4.5 |

Weights now have 64 bits, which saves about 8% of a check. The price is that a bad batch passes one replica once in 2⁶⁴ checks, and not once in 2¹²⁸. Each check draws new secret weights,
so a forger cannot search offline. At 100,000 tries a second, one success would take six million years.

A sum of 81 to 189 terms is made in equal parts of at most 80. A crash's usual batch has 80 signatures, where that saves a fifth. The likely reason is that the library's tables then fit the first cache.
