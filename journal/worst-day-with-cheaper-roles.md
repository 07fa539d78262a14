# `worst-day` on separate machines, with cheaper roles

## The question

Release 0.5.0 served 65% of `worst-day` with a machine for each replica, and [its leader's machine bound it](worst-day-with-feed-servers.md). The leader now checks signatures in larger batches, sends two followers
the log in batches and has a cheaper queue, and every replica hashes its state for less. One machine cannot give five venue replicas eight threads each beside the load, so only more machines can answer these:

1. What does `worst-day` serve now, beside 0.5.0 on the same machines, and what binds first?
2. Do batches for followers cost a lock anything when replicas are 2 ms apart?
