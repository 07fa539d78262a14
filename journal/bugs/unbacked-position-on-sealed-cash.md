# The audit calls a position unbacked while a sealed claim's seizure is unconfirmed

**Found by.** An independent test with 240 accounts, a window of 8 s, liens of 13 to 60 s, wrong feeds, and links cut for up to 14 s.

**How it showed.** Some runs end with `P2 unbacked_position`. Two accounts were traced. Each passes the check if its unconfirmed cash from sealed claims is counted.

1. Its marks were suspect, and its lapsed claims were sealed, on a dark link. Last seizures had brought its balance to $1,029, where the check asks for $343. Without $1,352 of sealed cash, its equity was -$202.
2. It had no claim left, a position in an open market, and a balance of $603, where the check asks for $365. Without $716 of sealed cash, its equity was -$113. It still had a position 100 blocks later.

**Cause.** The first is in the second half of the audit's `is_unbacked`, which asks an ending claim to pay for positions that cannot be closed. It adds back overdue cash but not sealed cash, so no seizure from a sealed claim can satisfy it. The venue's `margin_to_keep` counts that cash.
The second comes from the first half, `must_close_now`. The venue's equity leaves out sealed cash too, and it is not known why it did not close the position. The venue may be at fault.

**Fix.** None yet: this is open. For the first, adding `sealed_cash` back in `lasting` should do, but it would hide an unsealed claim that fails to stand in for that cash.

**Test.** None yet. In the audit's `World`, buy 100 contracts on 150 coins, lock 2,000 dollars for `BRIEF`, and halt the market. After 48 paces, stop relaying to the dollars' ledger, and report and confirm $1 for coins.
That gives the first state, with $120 against $333, but for only 7 blocks. An alarm needs 10, so a test needs a longer window.
