# Winners were written down for a debt that held units paid

**Found by.** An independent test of held units.

**How it showed.** FERRO fell from 100 to 30 and then 12, or its fall was confirmed while a relay was down. A winner went from $937 to $228 or $0 and was liquidated, though the debt was paid in full.

**Cause.** The fund valued the units that had paid at the new price, and counted no held unit until it was settled.

**Fix.** From version 5 the fund's value counts the held units that the price in force requires, in the pool or in flight. So do the cut on payouts and the certified totals.
What owners will be charged beyond those units may not be collectable, so it is not counted. A write-down leaves it out, and a payout that it would cut waits.
Only putting off the write-down would have left the false deficit in payouts and margin, and let one small seizure hold up every write-down.

**Cost.** Each change of an asset's price reads all its unsettled seizures once. Nothing new is stored.

**Test.** The venue's `false_losses.rs`, and the audit's `losses.rs`.
