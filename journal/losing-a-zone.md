# `worst-day` while a zone is lost

## The questions

One machine cannot carry `worst-day`, drop unsynced writes, or leave the venue's replicas eight threads each. Only more machines can answer these:

1. Does `worst-day` keep its promises through gateways, with 200,000 connected traders, while the zone of the venue's leader is cut off and a replica loses power?
   Its full rate is [beyond the venue](worst-day-on-separate-machines.md), but the audit must be clean, proofs must land in 2 s, and refusals must be quick.
2. Without faults or gateways, what do `cascade`, `worst-day` and `tenfold` measure on the final code?
3. Does the rule that [withholds helper threads](threads.md) on a full machine also withhold them on a replica's own eight threads?
