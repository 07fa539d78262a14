# Python's check of backing sees a false deficit in overtime

**Found by** an independent test of 0.5.0, script `money/python-backing-sees-a-false-deficit-in-overtime`.

**How it showed.** Python reported a deficit for a statement that Rust found backed.

**Cause.** It ended each lien at its expiry, and no shared vector had a lien in overtime.

**Fix.** It goes by the lien's end, and the vectors have such a statement.

**Test.** `a_lien_in_overtime_still_covers_a_debt`, and the last statement in `docs/state-vectors.json`.
