# The standby, the history, an upgrade and failovers at full size

## The questions

One machine cannot drop unsynced writes, put a standby at a distance, or lose a replica without closing its connections. Only separate machines can answer these:

1. At the brief's load, does a standby at another site stay under a second behind, and how soon is it back after kills, power cuts and a long absence?
2. What is lost, and for how long does trading stop, when all five of the venue's machines are lost and the runbook's restore from the standby is followed?
3. Does a history keep up, how many bytes does it store, and does one that loses power answer as one that never stopped?
4. At the peak of `cascade`, what does it cost to lose the machines of the leader and a follower of all four ledgers, and to get them back?
