# Fetched summaries left their gap open

**Found by:** a developer, when `a_damaged_summary_is_fetched_again` failed in about a quarter of its runs.

**How it showed:** An observer fetched the summaries that it lacked just before its oldest record, and still called those blocks missing. It fetched them again and again, while readers of those blocks were refused.

**Cause:** Summaries leave out empty blocks, so the source's next one could lie past the end of the gap. Summaries never go past the oldest record, so it was cut off again, and nothing was left to say that the blocks before it were empty.

**Fix:** An empty summary of the gap's last block takes its place, as when summaries are cut back at a restart.

**Cost:** That summary has the stamp and height of the next block, since nothing tells its own.

**What failed on the way:** Nothing.

**Test:** `fetched_summaries_that_end_past_the_oldest_record_close_the_gap_before_it`. The test that showed it then passed 150 times in a row.
