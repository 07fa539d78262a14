# A lying leader and a client could split the followers

**Found by** the review of authenticators.

**How it showed.** A leader logged a bad signature with good MACs for two followers. They ran the command, and the other two refused it.

**Cause.** A follower's verdict rested on its own MAC.

**Fix.** Every replica checks every signature, at the venue too. The leader drops authenticators, and our clients no longer make them.

**Cost.** Each follower spends 13 to 18 µs on a command, where it spent 1. These are three alternate runs of `cascade` at full size, with the whole deployment and its load on
one machine of 32 threads without AVX-512 IFMA. The host was busy during the first pair. Clients still made authenticators. Every audit was clean.

| | With MACs | With every signature |
| --- | --- | --- |
| `proof_p99`, ms, against the brief's 2,000 | 420; 112; 109 | 418; 324; 254 |
| Orders served, %, of up to 80,000 a second | 97.3; 100; 100 | 82.3; 91.4; 95.7 |
| `cancel_p99`, s | 4.8; 0.32; 0.24 | 22.8; 7.8; 6.7 |
| `lock_to_credit_p99`, ms | 1,065; 132; 113 | 545; 444; 281 |
| `seizure_max`, s | 4.1; 2.7; 2.8 | 4.9; 2.1; 3.8 |
| A follower's cores | 1.7 | 2.6 |

So `cascade` misses its `served_min` on that machine. The followers take the processors from the leader there. A follower still needs fewer than the leader, so with a machine each
the loss should be far smaller, but that was not measured.

**What failed on the way.** Two ways to keep MACs were worked through, and neither was built. [A vouching follower](../../checking-signatures-once.md) needs timeouts, which fed on overload when it was tried.
A follower whose MAC and signature both fail could ask the others whether theirs passed. That is free under an honest leader, but stalls while one of them is down, and no audit or restore could repeat the verdict.
Followers then tried batches of at least 400 signatures, in place of 96. Run alternately at `55d6cf43`, that saved the venue half a core, but served 96.8, 96.2 and 99.3% against 99.6 and 98.1%, so it was not kept.
Checking the leader's orders at normal priority was run once, on a host too busy to tell anything. [Performance](../../../docs/performance.md#the-headline) has the cost as it now stands.

**Test.** `a_lying_leader_and_client_together_cannot_split_a_collateral_ledger` and `a_lying_leader_and_client_together_cannot_split_the_venue`, in the replica crate.
