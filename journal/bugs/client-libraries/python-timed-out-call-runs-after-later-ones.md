# A Python call that timed out ran after later ones

Found by an independent test of the clients.

**How it showed.** A caller stopped waiting for an order on a stalled path, and called `cancel_all`. That went to the next gateway, and the order then rested.

**Cause.** The outbox dropped a command that nobody waited for, though a copy had left.

**Fix.** Such a command keeps its place until it is decided or expires, and is sent again ahead of any later one. So does one whose patience ran out.

**Cost.** A later command can wait for the abandoned one, at most until that one's deadline.

**Test.** `test_a_cancelled_call_is_settled_before_the_next_one_runs`, and the test after it.
