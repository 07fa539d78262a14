# `review` counted strangers' signatures

**Found by:** the independent check of guards, script `guards/small-guards`.

**How it showed:** It said "Run it" of a proposal that the ledger refused with `quorum_short`.

**Cause:** It counted every key.

**Fix:** Where the ledger is asked, only its operators count, and other signers are marked.

**Cost:** `show` and `sign` use no network, and still count every key.

**What failed on the way:** Nothing.

**Test:** `a_change_needs_three_different_operators_and_an_untouched_file` in crates/tidewater/tests.
