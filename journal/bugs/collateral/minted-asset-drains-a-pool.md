# A dishonest issuer can take other assets from the pools

**Found by** the independent review of the documented limits (W8).

**How it showed.** An issuer mints its own asset, locks it, loses on purpose to a second account, and has that one paid out in another asset. When the minted asset collapses, others bear the loss.

**Cause.** The venue gives credit for any locked unit of a listed asset, at the reported price less the haircut.

**Fix.** Not fixed. Supply caps bound the loss, and the [outflow limit](outflow-limit-inflated.md) slows it to a quarter of a pool in an hour.

**Cost.** None.

**What failed on the way.** No rule can prevent it. The minted units are truly locked, and until their price falls the venue sees the same blocks as for an honest holder who loses to an honest winner.
Paying winners only in what their own losers locked would make cash in different accounts unequal, which is a different product.

**Test.** It is a [known limit](../../../docs/guarantees.md#money), and `an_issuer_takes_at_most_its_supply_cap_and_a_quarter_of_a_pool_in_an_hour` shows its bound.
