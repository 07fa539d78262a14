# A throttled guardian never cancelled

**Found by** an independent test of the vault, at 15 calls a second. The node served 900 calls in a minute, none was the cancellation, and the reserve was taken.

**Cause.** A round read every balance before it cancelled, and started again after any refusal. So it ran out at the same place each time.

**Fix.** A round cancels first, and an error in one step skips only that step. Every call waits and is repeated when the node is busy. The same case now cancels in about a second.

**Test.** `a_guardian_cancels_before_its_other_work_and_resumes_where_it_was` and `limits_on_searches_rates_and_old_transactions_stop_nothing`.
