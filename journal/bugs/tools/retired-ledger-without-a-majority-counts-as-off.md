# A retired ledger with two replicas left counted as switched off

**Found by.** The independent check of the fixes to clients and tools, script `retired-ledger-without-a-majority-counts-as-off`, in one run.

**How it showed.** With three replicas down, `keeper revoke` exited with 0, having revoked the keeper for one of two assets.

**Cause.** A regression of [the fix](../restores/any-listener-passes-for-a-retired-ledger.md) for a reused address. It took three replicas to show that the ledger was there.

**Fix.** One replica that answers the greeting shows that it has not been switched off.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_retired_ledger_is_passed_over_when_it_is_off_and_not_when_it_is_slow`, in its second part.
