# One connection's heavy queries held up every other's

**Found by** the independent check under stress, beside `stress/backlog-stalls-all-reads`.

**How it showed.** After 4,096 deep queries of a book on one connection, which then hung up, another connection's query waited 2.5 s.

**Cause.** Connections took turns at the state, but the thread that finishes answers served them as they came, even for callers who had gone.

**Fix.** They take turns there too, and answers for a closed connection are dropped.

**Cost.** One more lock for each answer.

**What failed on the way.** Nothing.

**Test.** `connections_take_turns_at_the_thread_that_finishes_answers`, in the replica crate.
