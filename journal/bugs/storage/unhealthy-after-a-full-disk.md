# A cluster was not healthy a minute after its full disk was freed

**Found by** a script that fills the disk of all ten replicas under load, and then frees it. It failed once in eight runs, and that run's logs were not kept.

**Likely cause.** The script also gives the history a disk of 300 MB, and stops the load only 6 s after filling the other. Replicas write into log segments that they have
already allocated, so they do not all stop at once. If three of the venue's go on, so does the load, and about 220,000 fills later the history's own disk is full. `status` then rightly stays unhealthy.

| Runs of `8ab3d3f` | Result |
| --- | --- |
| The script, 34 times | All passed, with 76,000 to 161,000 fills. In three runs, two of the venue's replicas outlasted the 6 s |
| The same with 4 s more load | 219,000 fills took 285 MB, of which 178 MB were SQLite's write-ahead log |
| 86 cycles of filling, restarting and freeing, with varied timings | 10 were not healthy afterwards. Each time the history's disk was full, and `status` and `doctor` said so |

**Fix.** None. No run showed a ledger that failed to come back.
