# The simulator forbade a refusal that the rules require

**Found by** the simulator, seed 50829 at `4d219888`.

**How it showed.** The seed failed because a link froze as `past_limit` during a repair.

**Cause.** The venue had been restored to a time before an asset's first price, and the statement differed in that asset's pool. The venue [must refuse that](../restores/repair-books-unpriced-units-at-nothing.md), and the simulator still took every such refusal for a fault.

**Fix.** Its operators repair again, as the runbook says. The audit still checks each statement's verdict, and every link must still open by the end.

**Cost.** None. The product was right.

**What failed on the way.** Repairing again is not enough, as the seed showed once the traffic changed: a restored venue takes no price until each link is repaired or suspended. The operators now suspend the link first, as `plan-repair` tells them to.

**Test.** The seed is in `the_first_seeds_and_every_seed_that_ever_failed_pass`.
