# A reduce-only stop outlived its position, and a dead-man's switch removed one too soon

**How it showed:** After a take-profit filled, its stop stayed and closed the next position. An agent's switch cancelled the owner's stop-loss in another market.

**Cause:** A reduce-only order looked at the position only when it fired or was met. All of an account's orders in a market were on one list, with one
number below which they were void, so none could be voided or spared alone.

**Fix:** Reduce-only orders have lists of their own, by side and by whether they are stops. The fill that closes or flips a position voids that side's,
in constant time however many there are. A switch passes over the stops' lists. A partly filled entry is cancelled with the stop, or the new rule would
leave its rest unprotected.

**Options that lost:** Ending stops when the block ends lets one sell a position that was closed and opened again within it. Removing them in the fill
is unbounded work. Sparing every reduce-only order would leave a dead market maker's quotes on the book. A new event for the narrower switch would be
hidden from programs of 0.2.0, which would then miss the switch altogether.

**Test:** `exits.rs` in `venue`, and `stops.rs` in `audit`, which catches version 3's behaviour in blocks of version 4.
