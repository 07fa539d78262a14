# A test rounded a share twice

**Found by.** CI.

**How it showed.** A retirement's work seemed to get 41% of an overloaded venue's time, where the test asks for 42%. Which change moved the simulated schedule was not traced.

**Cause.** It got 42.75%. The test rounded its two parts, 5.89% and 36.87%, down before adding them.

**Fix.** The test adds them first. Its limits, seed and workload are the same.

**Test.** `a_retired_ledgers_positions_are_closed_on_a_share`.
