# After a repair, an old deployment file led nowhere

**Found by** a reading of the project's own list of limits (J19; script `known/j19-founding-file-after-repair`).

**How it showed.** After a repair and three replacements, a client with the founding file could not reach the ledger, though two listed replicas and the venue answered.

**Cause.** Notices were checked from the founding keys, and no handover leads across a repair.

**Fix.** A client then takes the link's present keys from three replicas of the linked ledger. It believes a holder under those only if a listed replica of
the ledger names it too, or the ledger's operators have signed for it, and three listed replicas do not contradict it.
The first fix lacked the operators' signatures, so simulator seed 6844 later hung with all five founders gone.
Between a repair's halves, the linked ledger refuses the usual notice. A replica then asks which keys it accepts, and signs with its one of those if it holds it.

**Cost.** A file that lists fewer than three running replicas of the ledger still fails between a repair's halves if fewer than three hold such a key, or if the ledger was restored and has not run its half. One that lists none
also fails after a repair if the replacements predate version 3. Three replicas of the linked ledger can mislead a client if they also hold the keys of three retired
operators in its file, as they already could with three retired link keys.

**What failed on the way.** The linked ledger's word alone would have let one party redirect another's clients and replicas.
Once the simulator replaced any seat, seed 257 hung with three founders gone. A trace at 63d188c4 shows why: only the venue's half of a repair had run, so no notice
was accepted, and its operators could not reach the other ledger from the founding file. Given a current file, they finished the repair within a second. They now keep their file up to date, as the runbook says.

Seed 51924 at 8ab3d3f is the same limit. Seven replicas of one ledger were replaced in five seconds, and a repair began meanwhile, with a file that was soon out of date.
The venue's half ran at 9.9 s, and the other half's call waited out the client's 30 s. With a current file the next attempt ended at 41.5 s, just as the run did.
When that call was given up after 5 s, as an experiment, the seed passed. So the seed shows no other bug.

**Test.** `a_client_with_the_founding_file_finds_a_ledger_that_has_moved_since_a_repair` in the replica crate.
Also `it_does_so_even_if_all_five_have_moved` and `a_linked_ledger_that_makes_up_a_repair_leads_no_client_astray`.
`it_does_so_even_between_the_repairs_halves` and `it_does_so_if_the_ledgers_own_half_came_first` cover the halves.
