# Questions about a backlog stopped all reads

**Found by** the independent check under stress, script `stress/backlog-stalls-all-reads`.

**How it showed.** With 500,000 proofs waiting for a stalled ledger, 800 traders asked where their collateral was. Another trader's margin was then refused after 10 s.

**Cause.** Each question decoded the whole backlog.

**Fix.** Each page of a backlog is indexed by owner once, and found again by its digest. The index is no part of the state.

**Cost.** 40 bytes for each waiting lock or payout, until the next question about that link.

**What failed on the way.** An index in each of a lane's batches was dropped on paper, since a busy ledger has a batch for each block.

**Test.** `a_backlog_is_read_through_once_however_many_ask_about_it` and `an_owners_locks_are_found_as_a_backlog_grows_differs_between_copies_and_drains`, in the ledger crate.
