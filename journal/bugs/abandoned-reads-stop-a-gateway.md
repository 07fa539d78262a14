# Reads that their callers gave up stopped a gateway's reads for minutes

**Found by:** the independent check under stress, script `stress/abandoned-reads-stop-a-gateway`.

**How it showed:** After 10 s of abandoned reads of a large account, all other reads failed for up to 99 s.

**Cause:** A hang-up freed the query's turn and its batch, while the follower still had to answer it.

**Fix:** A query that has been sent runs in a task of its own, which holds both until the answer comes.

**Cost:** A task for each query.

**What failed on the way:** Nothing.

**Test:** `a_question_is_not_asked_again_because_its_caller_has_gone`.
