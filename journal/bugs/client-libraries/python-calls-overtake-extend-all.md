# In Python, later calls overtook `extend_all`

Found by the project's own list of known issues.

**How it showed.** A top-up that was called after `extend_all` was sent first.

**Cause.** It took no place in line while it read, because a call that reads can lose its place, and a renewal must not.

**Fix.** It takes its turn before it reads, and then keeps a place on each ledger until that ledger's liens are done.

**Cost.** While a ledger is silent, the read holds up later calls for collateral ledgers by up to 3 s for each gateway, and they may expire. Calls for the venue do not wait.

**Test.** `python/tests/test_extend_all.py`.
