# Provisional cash came off solvency twice

**Found by.** An independent test of version 5's money rules. Provisional seizures caused it, and no release had it.

**How it showed.** Ferrow's link was dark for a window, FERRO's feed was dead at the lapse, and it returned 49% lower. A trader with $3,644 of equity on a live SALT lien, against
$1,450 of maintenance margin, was closed as bankrupt. Before that, its free margin was -$9,315 and should have been $744.

**Cause.** A seizure that may be late is deducted whole. If it was provisional too, its cash, or the fall in its units, was deducted again.

**Fix.** Solvency, equity at the worse values and the backing of new risk deduct only the provisional cash beyond what they have deducted for that asset's unconfirmed seizures. The audit follows.

**Cost.** The overlap is judged by each asset's totals, since matching seizures one by one is unbounded work. So if an ordinary seizure may be late while a provisional one in the
same asset is not, only the larger is deducted in full until the first has its result.

**Test.** `overdue_provisional_cash_comes_off_solvency_once` and `overdue_provisional_cash_comes_off_free_margin_once` in the venue's `overlapping_doubts.rs`.
