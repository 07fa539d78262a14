# A proven read withheld credit before version 5

Found by an independent test of upgrades.

**How it showed.** After a power cut on version 4, the venue gave an equity of $49,000 and a proven read gave 0.

**Cause.** The verifiers applied version 5's rule to every state.

**Fix.** They withhold a claim's credit only if the state's total for that asset is withheld too.

**Cost.** None.

**Test.** `after_a_power_cut_credit_is_withheld_only_if_the_venue_withholds_it`, in Rust and Python.
