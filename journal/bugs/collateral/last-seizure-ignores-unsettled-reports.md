# A last seizure ignored a fall that waited, and reporters who differed

**Found by.** An independent test of version 5's money rules.

**How it showed.** A winner got $24,730 of $35,000 while a fall in collateral waited for another price, and $10,000 of $25,000 while two reporters were over 1% apart.

**Cause.** It knew only suspect prices and waiting marks.

**Fix.** One range serves marks and collateral. It includes a price that waits, and the bound that a majority of recent reports puts on the median.

**Cost.** More is seized or held at such a lapse.

**Test.** `it_holds_units_for_a_fall_that_waits_too`, `it_pays_for_the_least_fall_that_a_majority_of_differing_reporters_shows`.
