# A gateway repeated a failed statement

**Found by:** an independent test of proven reads.

**How it showed:** One failure was served for 20 s, after the venue was back.

**Cause:** Failures were kept as long as statements.

**Fix:** They are kept for 1 s.

**Cost:** A failing statement may be tried each second.

**Test:** `a_failure_is_not_shared_for_as_long_as_an_answer`.
