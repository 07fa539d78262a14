# A line that waited in the oracle's source looked new

**How it showed.** A source that held a line for over 2 s had it reported as a current price.

**Cause.** The oracle could date a line only by its arrival.

**Fix.** A line may give its time. It is skipped if that is over 2 s from the oracle's clock, either way, so a wrong time zone is noticed.

**Cost.** None for lines without a time.

**Test.** `a_time_is_read_in_any_unit_and_a_line_with_a_bad_one_is_skipped`, `a_line_whose_time_is_not_now_is_skipped`.
