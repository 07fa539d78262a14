# A halted position outlives its lien with only its margin

**Found by.** An independent reading of the pages, and [one run on real processes](../contradictions.md).

**How it showed.** A halted long of $80,000 kept $8,000, and 11,964 SALT went home. After a fall of 20%, the winner got $8,000 of $16,000.

**Cause.** A position with no sure price cannot be closed, and a lien expires without the venue's consent. The last seizure keeps initial margin and any loss that has been reported, but nothing for a later fall.

**Not fixed.** Selling enough of the claim to cover the position's whole value was built. It paid the winner, and broke eleven other tests.
A trader whose lien lapses in any halt then has its collateral sold, and pays the conversion fee on it. That makes [a rare bug](wrong-mark-sells-a-lapsed-claim.md) the usual case.

**Left to try.** Hold the rest of the claim, and return what is not needed. Held units wait only for their own asset's price today, and give no solvency.
They would have to wait for their owner's marks, count in the sweep, and be settled by a repair.

**Test.** `a_halted_position_pays_for_a_fall_that_follows_its_liens_expiry` is expected to fail.
