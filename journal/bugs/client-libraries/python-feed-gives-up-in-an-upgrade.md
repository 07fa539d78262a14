# A Python feed gave up during an upgrade of the gateways

**Found by:** an independent tester of this round's fixes, with `python-feed-gives-up-in-an-upgrade`.

**How it showed:** A quiet feed raised `Unreachable` at the second restart, though a gateway was always up.

**Cause:** Only a mark renewed its patience, and a released gateway answers `mark` with an error.

**Fix:** That answer renews it too.

**Cost:** None.

**What failed on the way:** Nothing.

**Later:** The fix and its test were deleted, since gateways have known marks since 0.2.0.
