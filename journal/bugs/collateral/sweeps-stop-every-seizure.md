# One sweep after another stopped every seizure

**Found by** a deep crash at full size, in which 950,000 orders got `market_busy` and a seizure took 43 s.

**Cause.** A sweep that spanned blocks paused seizures as well as fills. The prices held meanwhile landed as one jump, which began the next sweep in the same block.

**Fix.** From version 4, debts are seized during a sweep, and a sweep is shorter. [Sweeps in a deep crash](../../sweep.md#sweeps-in-a-deep-crash) has the options.

**Tests.** `debts_are_seized_during_a_sweep_which_still_closes_each_account_where_it_ran_out`, and the three that follow it.
