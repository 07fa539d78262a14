# One or two replicas of a linked ledger could lead a client astray

**Found by** a reading of the project's own list of limits (J15).

**How it showed.** If fewer than three listed replicas of a linked ledger answered, any one could name five false ones, which would vouch for retired keys. After a first fix, two could.

**Cause.** What those that they named said was believed.

**Fix.** Two must give the same list. A holder that is found that way counts only if a listed replica of its own ledger names it too, and three do not contradict it.

**Cost.** A file that lists no running replica of the ledger needs three of a linked one, or else refreshing.

**What failed on the way.** Requiring three would strand every client once both ledgers had moved three seats.

**Test.** `two_replicas_of_a_linked_ledger_and_retired_keys_lead_no_client_astray` in the replica crate, and `one_replica_of_the_linked_ledger_says_nothing_of_where_it_is` in the client crate.
