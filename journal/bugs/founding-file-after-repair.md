# After a repair, an old deployment file led nowhere

**Found by** a reading of the project's own list of limits (J19; script `known/j19-founding-file-after-repair`).

**How it showed.** After a repair and three replacements, a client with the founding file could not reach the ledger, though two listed replicas and the venue answered.

**Cause.** Notices were checked from the founding keys, and no handover leads across a repair.

**Fix.** A client then takes the link's present keys from three replicas of the linked ledger. It believes a holder under those only if a listed replica of
the ledger names it too, and three do not contradict it.

**Cost.** A file that lists no running replica of the ledger still fails after a repair. So does one that lists fewer than three, between
a repair's halves, when no notice is accepted.

**What failed on the way.** The linked ledger's word alone would have let one party redirect another's clients and replicas.
Once the simulator replaced any seat, seed 257 hung with three founders gone. The likely cause, which was not confirmed, is that its operators could
not finish a repair from the founding file. They now keep their file up to date, as the runbook says.

**Test.** `a_client_with_the_founding_file_finds_a_ledger_that_has_moved_since_a_repair` in the replica crate.
`it_does_so_even_if_all_five_have_moved` is expected to fail.
