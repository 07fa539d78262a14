# A statement from the date of a drop failed

**Found by** an independent test of the history.

**How it showed.** After `history drop --to T`, a statement from T gave `segment_absent`. So did the fund's whole statement, with a middle segment absent.

**Cause.** The marks and fees before T were read from the absent segment, though the next one repeats them. The fund's statement asked for the fees at a gap's start when it had no need of them.

**Fix.** The newer segment is read if it is there. Marks that neither has are left empty, and only an opening line requires the fees.

**Cost.** None.

**Test.** `a_statement_may_start_where_the_dropped_segments_end`, `the_funds_statement_passes_over_an_absent_segment` in `crates/access/history/tests/history`.
