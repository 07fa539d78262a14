# A forgotten seizure cost two conversion fees

**Found by.** A reading of the repair's rules.

**How it showed.** A trader paid a debt of $400 with a fee of 2%. The collateral ledger was restored, and after the repair she owed $408.16, on which she paid the fee again.

**Cause.** The repair charged her the whole value of the units that were back in her lien, though they had raised less.

**Fix.** From version 5 it gives the fee back. Units whose payout the ledger also forgot are left out, since they leave no debt, and may have been held units that paid no fee.

**Cost.** Totals do not say why units were seized. So a seizure for a short pool, which has no fee, also gets one back, and the fund recovers it only when that debt is next seized with a fee.

**Test.** `a_seizure_that_its_ledger_forgot_costs_one_conversion_fee`.
