# Any service at an address of a retired ledger made commands fail for good

**Found by.** The independent check of the fixes to clients and tools, script `retired-ledger-is-judged-by-a-tcp-connect`. No release had it.

**How it showed.** The ledger was off, and something else listened at one of its five addresses. For every trader, `collateral` exited with 1, and `extend --all`, `keeper run --once` and `keeper revoke` with 4.

**Cause.** A regression of [the fix](../tools/slow-retired-ledger-passed-over.md) for a slow retired ledger. It counted as running if any of its addresses accepted a connection.

**Fix.** A listener that fails the greeting is not that ledger, and it takes three that accept in silence to count.

**Cost.** None.

**What failed on the way.** At first [replicas that did greet](../tools/retired-ledger-without-a-majority-counts-as-off.md) also had to be three.

**Test.** `a_retired_ledger_is_passed_over_when_it_is_off_and_not_when_it_is_slow`, in its last part.
