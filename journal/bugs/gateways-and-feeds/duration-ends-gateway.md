# One unsigned request ended any gateway

**Found by:** the independent check of public reports, script `reports/duration-ends-gateway`.

**How it showed:** `interval=18446744073709551615s1000ms` in a query, or that text in a JSON body, aborted the process.

**Cause:** `humantime` 2.4 panics when the terms of a duration add up to exactly one second more than it can hold, and a release build
aborts on a panic.

**Fix:** `Span::from_str` gives `humantime` one term at a time, and adds them with checked arithmetic. It now also refuses a duration that
is too long to hold, a part of a microsecond, and `1 30m`, which was read as 130 minutes. The same search found that formatting a time past
the year 9999 panicked, so `Stamp` has one `Display` that cannot fail.

**Cost:** None.

**What failed on the way:** `jiff` was considered for durations. It refuses forms that stored files may hold, such as `1.5days` and `30m
1h`.

**Test:** `a_duration_that_overflows_or_needs_guessing_is_refused` and `every_stamp_can_be_written_and_read_back` in `wire`.
