# Cheaper cuts, and a quicker load

## The problem

In a profile of `restart-in-crash` at full size, cuts cost a venue replica half as much processor time as execution did. Cloning rows
took 12 to 15% of the executing thread, and 54% of the recording thread was the kernel, faulting in each cut's 70 MB buffer.
A load decompressed 550 MB into fresh memory before it decoded a row, and then ranked 2.4 million positions on one thread.

The floor for a cut is one pass over the changed rows: 40 to 110 MB a second in a crash, since an account encodes to 900 bytes.
The floor for a load is decoding 300 MB and faulting in the 640 MB that it becomes.

## The changes

All figures are from builds without LTO, on a 32-thread host whose load average was 100 to 200. So they are processor times or shares, from single runs.

| Change | By itself |
| --- | --- |
| Rows are encoded into 60 KiB buffers, and only those over 8 KiB are cloned. The cut is compressed as it is made | The kernel's share of the recording thread fell from 54% to 6% |
| A row's lists are fetched ahead of encoding | Copying in a replayed `cascade`: 2.7 s to 1.9 s |
| A cut every second, with a sixteenth of the idle rows | Half the log to replay. With SHA-256 it used up what the buffers saved: 76 s of processor time on five replicas, against 80 |
| No cut until 65,536 steps have run | An idle ledger cuts every few minutes |
| Each cut lists its rows, so all are read at once and no old copy is decoded | 1.0 s for 1.1 GB of cuts, of which one thread spent 0.5 s on the newest cut and one 0.4 s on the holders |
| Free threads decode for the busy ones, and six rank the holders | 0.6 s, for 2.6 to 3.2 s of processor time |
| Parts are read as they are loaded | Removes a stage of 0.1 to 0.4 s |
| Maps find keys by hash, and the collateral ledger's balances need no tree | Walking trees and comparing keys fell from 58% of its executing thread to under 20% |
| Lanes keep a batch for each block, and their messages are rows | A backlog is written once. Not timed |
| A copy from a peer is synced every 4 MiB | Not timed. A fetch of 290 MB took 3.3 s before |

The executing thread's gain was not measured against the old code on equal terms.

## What binds

- **The chain is three times the state in a crash:** 880 MB before compression, because sixteen cuts each hold the busy accounts. Eight would
  save about a tenth of a load, and add a third to every cut.
- **Fresh memory.** On a virtual machine whose host has taken the pages back, clearing them was a third of a load, and made it 1.5 s.
- **LZ4 is 47% of the recording thread and SHA-256 29%.** Shorter integers in a position would save about a sixth of the bytes. That was not built.

## Wrong guesses

- That a period of one second would cost little more than two. In a crash a fifth to a half of all accounts change each second.
- That reading the cuts side by side would share the work evenly. The newest holds most of the live rows.
