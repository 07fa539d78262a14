# `worst-day` on separate machines, with observers and feed servers

## The question

Release 0.4.0 served 19 to 50% of `worst-day` with a machine for each replica, and traders saw their margin up to 40 s late. Since then records have moved to observers, feeds to feed servers,
and a slow leader is judged by the clock. One machine cannot give five venue replicas eight threads each beside the load, so only more machines can answer these:

1. What does `worst-day` serve now, and what binds first?
2. Does a trader see its margin within 50 ms of the venue's commit, while orders are shed and with a follower paused for 2 s?
3. What is `cascade`'s lock to margin there? The goal is 40 ms.
4. What happens through gateways, with 200,000 connections and a zone lost?
