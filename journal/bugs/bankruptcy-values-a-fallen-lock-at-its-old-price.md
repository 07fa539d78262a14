# Bankruptcy values a lock made after a fall at its old price

**Found by.** The work on collateral that is locked while its price is suspect, which the independent check of the money rules began.

**How it showed.** A jump in marks leaves such an account with a debt, which the fund bears.

**Cause.** Margin and seizures count that collateral at the reported price. The search for bankrupt accounts still counts it at the last accepted one.

**Fix.** None yet.

**Cost.** None.

**What failed on the way.** Nothing was tried.

**Test.** `a_jump_closes_it_where_its_reported_value_runs_out` is expected to fail.
