# Whoever carried a cancel could stop any of its signer's closes (partly fixed)

**Found by:** reading [the fix that caused it](../barring-overtaken-orders.md). No release had it.

**How it showed:** A gateway said that it had shed a stop-loss, and delivered a cancel of another order. The stop-loss was then refused, whoever sent it.

**Cause:** The leader had only the order's request id, and let any cancel bar it.

**Fix:** A gateway also gives the names that a cancel may call the order by. The leader checks the cancel against those, and its revocation covers them, so false ones bar nothing.

**What is left.** The carrier can still stop an order that was signed after the cancel, if it opens risk or the cancel could have removed it. No command says when it was signed, so the venue gets the same bytes as when that order came first and was shed, and then it must not run. Deadlines do not tell, since lives differ. A sequence number would, but released clients send none. The order's receipt says `overloaded`, so it can be signed again, and each cancel must be carried before its deadline

**Cost:** Hashes for each shed close, and for each close that arrives while an order with a later deadline is barred.

**Test:** `a_gateway_cannot_stop_a_close_with_a_cancel_of_something_else`. `a_gateway_cannot_stop_a_close_with_an_earlier_cancel_of_all` is expected to fail.
