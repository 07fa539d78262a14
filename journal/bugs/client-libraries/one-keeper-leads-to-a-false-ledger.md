# One or two replicas of a linked ledger could lead a client astray

**Found by** a reading of the project's own list of limits (J15).

**How it showed.** If fewer than three listed replicas of a linked ledger answered, any one could name five false ones, which would vouch for retired keys. After a first fix, two could.

**Cause.** What those that they named said was believed.

**Fix.** Two must give the same list. A holder that is found that way counts only if a listed replica of its own ledger names it too, and three do not contradict it.

**Cost.** A file that lists no running replica of the ledger needs three of a linked one, or else refreshing. One that lists a running replica needs two of a linked one, where one was enough.
Simulator seed 37016 at 089a17da hung for that reason: it replaced all five of the venue's founders, and four of every other ledger's.
All twenty replicas were sound and committing. The trader's file listed none of the venue's and one of each linked ledger's, where it needs three.
The same run passes if the trader and the relays are started with a refreshed file once the faults have healed.

**What failed on the way.** Requiring three would strand every client once both ledgers had moved three seats. Taking the operators' signatures from the one replica that answers would find the ledger, and was dropped on paper:
one liar with three retired operators' keys gives the same answers, which is this bug again.

Asking for one list in place of two was then tried. It finds the ledger, but two replaced machines could then lead a client anywhere.
No check can tell the cases apart. All that such a client can verify rests on keys in its file, and any of those may have been retired since. Two replaced machines with retired keys can send exactly what two honest ones would, for a false list.
A rule that accepts the one accepts the other, so the client waits for a refreshed file.

**Test.** `two_replicas_of_a_linked_ledger_and_retired_keys_lead_no_client_astray` in the replica crate, and `one_replica_of_the_linked_ledger_says_nothing_of_where_it_is` in the client crate.
`a_client_finds_a_ledger_through_one_listed_replica_of_it_and_one_of_a_linked_ledger` in the replica crate shows the cost, and is expected to fail.
