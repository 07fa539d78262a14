# `relay --once` through a gateway skipped a healthy retired ledger

**Found by:** the independent check of clients and tools, script `relay-once-through-a-gateway-skips-a-retired-ledger`.

**How it showed:** On a machine that reached only the gateway, it carried nothing and exited with 0, so released funds stayed locked.

**Cause:** It judged whether the ledger was [switched off](../tools/slow-retired-ledger-passed-over.md) by greeting the replicas, and never asked the gateway. A resumed audit did the same.

**Fix:** Both ask through the gateway first.

**Cost:** With a retired ledger that is off, 3 s more for the relay, and one call's patience for the audit.

**What failed on the way:** Nothing.

**Test:** `a_relay_with_no_way_to_the_replicas_carries_for_a_retired_ledger`.
