# A repeated breach closes a position that paying would keep

**Found by** a review of version 6, as a known issue.

**How it showed.** In a second breach within a minute, a position was closed although seizing its small debt would have cured the breach.

**Cause.** Version 6 [chose that](../../seizing-less.md#version-6) to save seizures.

**Fix.** From version 7 such a debt is paid first.

**Cost.** [More seizures](../../seizing-less.md#version-7) in a large crash.

**Test.** `a_small_debt_is_seized_in_any_breach_that_this_cures`.
