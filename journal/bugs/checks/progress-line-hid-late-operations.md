# A drill's progress line hid very late operations

**Found by** the independent review of the journal (J42).

**How it showed.** While orders took seconds, the line gave a p99 of under a second, or none. The final report was right.

**Cause.** The line took the waits of operations that were due in the last second. One that takes longer has not finished by then, and was in no later line.

**Fix.** The line is made from all that the senders have reported since the last one.

**Cost.** None.

**Test.** `a_line_shows_operations_that_finished_long_after_they_were_due`.
