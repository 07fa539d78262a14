# After a repair, an old deployment file led nowhere

**Found by** a reading of the project's own list of limits (J19; script `known/j19-founding-file-after-repair`).

**How it showed.** After a repair and three replacements, a client with the founding file could not reach the ledger, though two listed replicas and the venue answered.

**Cause.** Notices were checked from the founding keys, and no handover leads across a repair.

**Fix.** A client then takes the link's present keys from three replicas of the linked ledger. It believes a holder under those only if a listed replica of
the ledger names it too, and three do not contradict it.

**Cost.** A file that lists no running replica of the ledger still fails after a repair.

**What failed on the way.** The linked ledger's word alone would have let one party redirect another's clients and replicas.

**Test.** `a_client_with_the_founding_file_finds_a_ledger_that_has_moved_since_a_repair` in the replica crate.
