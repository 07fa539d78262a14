# One replica of a linked ledger could lead a client astray

**Found by** a reading of the project's own list of limits (J15).

**How it showed.** By reading. If fewer than three listed replicas of a linked ledger answered, any one could name five false ones, which would vouch for retired keys.

**Cause.** Each remaining replica's list was followed.

**Fix.** Two must give the same list.

**Cost.** A file that lists too few replicas of the ledger, and only one of its linked ledger, needs refreshing. Two liars with three retired link keys can still mislead such a client.

**What failed on the way.** Requiring three would strand every client once both ledgers had moved three seats.

**Test.** `one_replica_of_the_linked_ledger_says_nothing_of_where_it_is` in the client crate.
