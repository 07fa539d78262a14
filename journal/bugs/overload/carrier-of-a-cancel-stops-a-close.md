# Whoever carried a cancel could stop any of its signer's closes

**Found by:** reading [the fix that caused it](../../barring-overtaken-orders.md). No release had it.

**How it showed:** A gateway said that it had shed a stop-loss, and delivered a cancel of another order. The stop-loss was then refused, whoever sent it.

**Cause:** The leader had only the order's request id, and let any cancel bar it.

**Fix:** A gateway also gives the names that a cancel may call the order by. The leader checks the cancel against those, and its revocation covers them, so false ones bar nothing.

Each client also [counts its calls](../../../docs/signing.md#counting-calls) in its request ids, and a cancel spares those after its own. The count is taken at the call, since signing finishes in any order.
A cancel used to spare at most 64 orders, so a gateway could hide a close behind invented ones. It now spares any number, and pays for looking at them.

**What is left.** No count compares two clients of one key, a released client's commands, or those signed in advance. The venue then gets the same bytes as when the order came first and was shed, and then it must not run. Deadlines do not tell, since lives differ. The order's receipt says `overloaded`, so it can be signed again, and each cancel must be carried before its deadline.

**Cost:** Hashes for each shed close, and for each close that arrives while an order with a later deadline is barred.

**Test:** `a_gateway_cannot_stop_a_close_with_a_cancel_of_something_else`, `a_gateway_cannot_stop_a_close_with_an_earlier_cancel_of_all`, `a_cancel_bars_the_orders_called_before_it_and_one_signed_in_advance_bars_all`, and the libraries' tests of counting. `a_gateway_cannot_stop_the_close_of_a_client_that_counts_no_calls` is expected to fail.

**Ended** by [sessions](../../cheap-overload.md). Only the signer's own counts now say which order came before a cancel, and those tests are gone with the names.
