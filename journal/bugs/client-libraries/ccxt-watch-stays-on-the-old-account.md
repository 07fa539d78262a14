# A waiting `watch_` call stayed on the old account

Found by an independent test of the clients.

**How it showed.** After `privateKey` was changed, it gave the old account's order.

**Cause.** Settings were compared only as a call began.

**Fix.** They are also compared four times a second while it waits, and before it returns.

**Cost.** None.

**Test.** `test_another_key_ends_a_waiting_call`.
