# Unfinished requests could take all of a gateway's memory

**Found by:** a lead of the independent check of the clients, reproduced by the test below.

**How it showed:** Every connection could hold almost 1 MiB of a body or a frame, and there can be 100,000.

**Cause:** Only each request had a limit, and not their sum.

**Fix:** Once 64 KiB of one has come, it needs room under a bound of 128 MiB. With none free it waits, and senders who have had 5 s are cut
off, oldest first.

**Cost:** A large request can wait while the bound is full.

**What failed on the way:** Nothing.

**Test:** `unfinished_requests_share_one_bound_and_the_oldest_make_way`.
