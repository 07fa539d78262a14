# A sweep took the gain of a repair's hedged debtor

**Found by.** An independent test of the fixes to the money rules.

**How it showed.** The debtor was long and short $50,000, and both marks fell by 20% in the outage. Its debt of $2,830 became $12,263, which the operators were asked to charge.

**Cause.** [An earlier fix](../restores/unsure-value-covers-a-shortfall.md) closed its losing legs at the marks, and left its winning legs at the anchors.

**Fix.** All of them close at the marks, so the sweep leaves its balance as it was.

**Cost.** If the holder of the other side is itself bankrupt at that mark, its loss falls on the fund and not on the debtor.

**Test.** `a_sweep_leaves_a_hedged_debtor_the_gain_of_its_winning_leg`.
