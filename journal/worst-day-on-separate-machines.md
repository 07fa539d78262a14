# `worst-day` on separate machines

## The question

The venue now runs a block [in phases](phases.md) and [on threads](threads.md). On one machine of 32 threads, the twenty replicas and the drill leave no core free, so threads cannot gain there.
Only more machines can answer these:

1. With a machine for each replica, eight threads at the venue and round trips of 2 ms, what does `worst-day` do, and what binds first?
2. What is `cascade`'s lock to margin there? The goal is 40 ms at p99, and `8ab3d3f` took 78 to 105 ms.
3. What is the largest `--scale` of `worst-day` that passes?
