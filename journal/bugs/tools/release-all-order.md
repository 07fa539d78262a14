# Python's `release_all` kept the liens that expire first

**Found by:** the independent check of the clients, script `clients/release-all-order`.

**How it showed:** It freed liens of a month and left the position on liens of an hour.

**Cause:** It sent 64 releases at once, each on its own HTTP connection. The command line had the cause in
[cancel-overtakes-order](../client-libraries/cancel-overtakes-order.md).

**Fix:** It sends one at a time, and stops at one that gets no answer.

**Cost:** A round trip and a commit for each lien. The command line still pipelines.

**What failed on the way:** Nothing.

**Test:** `test_each_release_is_answered_before_the_next_is_sent`.
