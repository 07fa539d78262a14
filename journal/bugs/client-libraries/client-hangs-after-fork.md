# The blocking client hung in a forked worker

**Found by:** the independent check of public reports, script `reports/client-hangs-after-fork`.

**How it showed:** A worker's `cancel_all_orders` was never sent, and never returned.

**Cause:** It waited for a thread that the child did not have.

**Fix:** Each process gets its own thread and connections. The loop uses `poll`, since a child shares its parent's epoll set.

**Cost:** `poll` is slower than epoll with thousands of sockets.

**What failed on the way:** Nothing.

**Test:** `test_a_forked_child_and_its_parent_both_go_on`.
