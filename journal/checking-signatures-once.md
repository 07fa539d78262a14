# Checking order signatures on every replica, or once

## The problem

In `cascade` on one machine, checking the venue's signatures five times took 9.5 of the 26 cores in use
(`where-the-time-goes.md`). The leader checks each command before the log anyway, so the followers could take
its word.

That would give up something. With five checks, a replica that is broken into can delay or drop a trader's
commands but cannot make one up. With one, whichever replica leads can forge an order, a release or a payout for
any account, and the others will execute it and sign the result.

## Both sides

`5d10494` checks on the leader alone, and `be32e68` undoes it. They ran `cascade` alternately, three times each, on an otherwise
idle virtual machine with 32 AMD EPYC threads (Zen 3, without AVX-512 IFMA). Every audit was clean.

| | Every replica (`be32e68`) | Once (`5d10494`) |
| --- | --- | --- |
| The five venue replicas, cores | 13.5, 13.7, 13.8 | 9.1, 9.3, 8.9 |
| Orders served, % | 79.2, 86.3, 87.7 | 100, 98.7, 99.1 |
| Lock to credit p99, ms | 618, 426, 373 | 188, 412, 131 |
| Lock to credit median, ms | 172, 143, 131 | 21.5, 25.9, 25.3 |
| Order p99, s | 17.2, 13.3, 12.6 | 0.21, 3.9, 3.4 |
| Slowest seizure, s | 4.6, 3.4, 4.6 | 2.6, 3.1, 2.9 |

A first trial (`880767e`) was no clean pair: both sides shared a build folder, and all six runs used one binary.

## The choice

Every replica checks. On that machine, checking once is the difference between shedding a seventh of the orders and hardly any,
but it still misses the headline, because execution is the next limit. It matters only when replicas share a machine: on one of
its own, a follower checks on spare cores while the block is being synced.
