# `cascade` just before 0.2.0

These runs are of `5f6079a9`, with a clean audit, real syncs and default settings. All 20 replicas, the relays and the load shared one virtual machine
with 32 threads of an AMD EPYC, without AVX-512 IFMA. [Performance](../docs/performance.md) has the current figures.

## The headline

In `cascade`, prices fall 12% in 40 s, the traffic doubles, and 61,000 accounts are liquidated. The last
release, `708256d`, ran alternately with this code. Each cell lists every run, in order. The host was busy during the first run of `708256d`, whose threads waited 300 s for it in all.

| | Goal on a slow host | This code | `708256d` |
| --- | --- | --- | --- |
| **`lock_to_credit_p99`, ms** | 30: **missed** | 420; 253; 348 | 2,114; 96; 116 |
| Its median, ms | | 77; 52; 56 | 119; 18; 18 |
| Orders served, % | 99.9: **missed** | 92.0; 93.4; 95.1 | 76.7; 100; 100 |
| `order_p99`, s | 0.024: **missed** | 17.2; 14.8; 14.2 | Unanswered; 0.26; 0.28 |
| `cancel_p99`, s | | 10.2; 6.0; 5.7 | 15.5; 0.18; 0.21 |
| `proof_p99`, ms | The promised 2,000: met | 375; 204; 283 | 500; 90; 109 |
| `seizure_max`, s | 0.75: **missed** | 3.2; 2.5; 2.9 | 3.2; 1.9; 2.3 |
| Runs that pass the scenario | 3: **missed** | 0 | 2 |

Followers of `708256d` checked a MAC in place of each signature, and [a lying leader could split them](bugs/consensus/macs-split-the-followers.md). They now check the signature, which takes the
venue three more cores. This one machine has none to spare at the peak, so orders queue and some are refused. That is [a known issue](bugs/overload/a-full-machine-sheds-orders-in-a-crash.md).
Three more runs on another such machine served 94.7, 91.5 and, on a busy host, 76.0%. One of them also missed `seizure_max`, at 4.6 s.

## Sizing machines

For one process of each role in the three runs of `cascade`. Cores are means over the run, and memory is the peak.

| Role | Cores, on average | The busiest | Memory, GB | Give it |
| --- | --- | --- | --- | --- |
| Venue replica | 2.8 | 3.3 | 1.4 | 8 cores, 4 GiB |
| Collateral replica | 0.34 | 0.6 | 0.5 | 2 cores, 2 GiB |
| Relay | 0.12 | | 0.07 | 1 core |
| A drill, with its load and audit | 5.7 | | 2.9 | 8 cores, 8 GiB |

All replicas and relays take 18.8 to 19.6 cores, where `708256d` took 16.6 to 16.8 on a quiet host. The goals of 11 cores, and of 800 MB for a venue replica, are **missed**.

## Beside the first build of version 4

`efc80d86` ran `cascade` alternately with 0.2.0 on a very busy host. Its drill drove both, so 0.2.0 had the new order deadline of 3 s. No run passed.

| | `efc80d86` | 0.2.0 |
| --- | --- | --- |
| `lock_to_credit_p99`, ms | 371; 178; 114 | 3,916; 344; 257 |
| Orders served, % | 15.1; 51.3; 45.9 | 13.7; 21.4; 64.2 |
| `proof_p99`, ms | 171; 110; 85 | 239; 181; 181 |
| Cores of all replicas and relays | 10.8; 15.2; 15.4 | 10.4; 12.8; 17.0 |
| The threads' total wait for the host, s | 1,371; 641; 336 | 1,654; 1,250; 364 |

On a quiet host the same build passed `lagging-relays` twice, with proofs in 1.60 and 1.64 s, and `short-stall` and `mass-breach` once each.
