# A wrong mark makes a lapse sell a whole claim

**Found by.** An independent reading of the pages, and [one run on real processes](../../contradictions.md).

**How it showed.** With BTC reported at 100 for 100,000, a lapse sold all 400 FERRO. Neither the units nor the fee of $1,000 came back with the price.

**Cause.** The last seizure pays for the loss that the reporters show, since the lien may expire before operators judge the report. That sale is final if the collateral's own price is sure.

**Fix.** [Overtime](../../overtime.md). The last seizure now comes a window before the lien's end, so operators have a day to judge the report.

**What failed on the way.** Ignoring suspect marks in the last seizure spared the owner. But a true collapse gives the same blocks until it is confirmed, and the claim that should pay for it went home.

**Test.** `a_lapse_during_an_absurd_mark_costs_its_owner_no_more_than_its_margins_fee`.
