# A time with a fraction and an offset was read as UTC

**Found by:** the independent check of the history, script `history/time-offset-ignored`.

**How it showed:** A statement from `2027-01-06T16:36:24.145148+02:00` began two hours late.

**Cause:** The lenient parser of `humantime` checks only the length of an offset that follows a fraction.

**Fix:** `Stamp::from_str` reads ISO 8601 with `jiff`, and applies the offset. It refuses the name of a zone without an offset.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_time_is_converted_from_its_offset` and `a_time_that_needs_guessing_is_refused` in `wire`.
