# Reads that their callers gave up stopped a gateway's reads for minutes

**Found by:** the independent check under stress, script `stress/abandoned-reads-stop-a-gateway`.

**How it showed:** After 10 s of abandoned reads of a large account, all other reads failed for up to 99 s.

**Cause:** A hang-up freed the query's turn and its batch, while the follower still had to answer it.

**Fix:** A query that has been sent runs in a task of its own, which holds both until the answer comes.

**Cost:** A task for each query.

**What failed on the way:** Nothing.

**Test:** `a_question_is_not_asked_again_because_its_caller_has_gone`.

## It came back before 0.3.0

At `3fd787bc` the script failed twice: other reads were slow until 32 and 64 s after the client had gone. It passed at `fd0dd896`.

**Cause:** `482f4d3c` woke all who shared an answer at once, where a lock had passed it from one to the next. Each then wrote the account as JSON, which took every thread of the gateway.

**Fix:** Callers copy or render one long list in turn, and one that leaves first costs nothing. Short answers still go to all at once. The slowest other read then took 0.04 s.

**Test:** `a_crowd_that_reads_one_account_occupies_one_thread`.
