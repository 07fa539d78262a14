# One lapse closed up to 2.4 times its credit

**Found by.** The independent check of known faults, both `known/j37` scripts, and script
`money2/lapse-counts-twice-with-no-fault`.

**How it showed.** A claim that lapsed, went back a stage and lapsed again closed positions twice.

**Cause.** The review forgot what had been freed once the claim was no longer lapsed.

**Fix.** What was freed is remembered until the account next uses its credit.

**Cost.** None.

**What failed on the way.** In the trial rules an ordinary liquidation counted as freed, and excused a later lapse.

**Test.** `a_claim_that_lapses_twice_frees_its_credit_once`, `a_liquidation_does_not_excuse_a_later_lapse`. The scripts'
liens are now unused, so the first test is the strict form.
