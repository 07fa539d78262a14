# An account that had to wait was queued for ever

**Found by.** The independent check of the money rules, as a lead from its runs in process.

**How it showed.** At an allowance of one step, the venue asked for block after block while an account waited for the book.

**Cause.** A visit that did nothing used up the step, and was then taken for one that had been cut short.

**Fix.** Only a visit that spent steps of its own is repeated.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `an_account_that_waits_for_the_book_calls_for_no_more_blocks_at_any_allowance`.
