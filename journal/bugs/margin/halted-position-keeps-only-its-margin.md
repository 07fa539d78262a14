# A halted position outlives its lien with only its margin

**Found by.** An independent reading of the pages, and [one run on real processes](../../contradictions.md).

**How it showed.** A halted long of $80,000 kept $8,000, and 11,964 SALT went home. After a fall of 20%, the winner got $8,000 of $16,000.

**Cause.** A position with no sure price cannot be closed, and a lien expires without the venue's consent. The last seizure keeps initial margin and any loss that has been reported, but nothing for a later fall.

**Fix.** [Overtime](../../overtime.md). The claim waits for the market, and nothing is sold. It remains for a halt that outlasts the overtime.

**What failed on the way.** Selling enough of the claim to cover the position's whole value paid the winner, but sold the collateral of anyone whose lien lapsed in a halt.

**Test.** `a_halted_position_pays_for_a_fall_that_follows_its_liens_expiry`.
