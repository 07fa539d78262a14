# The collateral route escaped the bound on large answers

**Found by:** the independent check under stress, script `stress/collateral-route-escapes-memory-bound`.

**How it showed:** 600 callers took a gateway and its follower to 2 GiB each.

**Cause:** Each caller fetched, joined and rendered its own copy before anything counted it.

**Fix:** Callers who wait together share one answer, and each finds room before rendering it. Pages of claims and liens are shared too.

**Cost:** A caller may wait for the answer before its own.

**What failed on the way:** Nothing.

**Test:** `callers_who_ask_together_where_collateral_is_share_two_answers`.
