# A power cut and a link that was 15 minutes late freed a debtor

**Found by** an independent test of money on an aged deployment of 0.5.0.

**How it showed.** A trader was long $80,000 of ETH on a lien of three days. The venue lost power, ETH was halted, and that lien's relay stayed away. After 15 minutes the venue sold $8,036 of the collateral for a debt of $36.
ETH reopened 30% lower, the long was swept at the old price, and the short got $13 of $24,000. With no halt it was enough that the relays and the reporters all stayed away, and the reporters came back first.

**Cause.** Half a window after a power cut, the link added the longest life of a lien to its bound, so that no position would rest on wall clocks. That also made every lien seem to be at its end.
So each claim made its last seizure and was sealed, and neither it nor that seizure's cash counted toward solvency.

**Fix.** From version 7, that bound is 2⁵¹ above the estimate. It lapses every claim as before, in every released reader too, and no grace excuses those for over 30 s.
But last seizures, seals and unconfirmed seizures go by the estimate. The audit does the same, and reports a bound that drops its estimate.

**What else was weighed.** Keeping the claims `expiring` for as long as the link is away would close no position either. But a position could then outlive its lien by all the time that the clocks lost, and not by half a window.

**Cost.** If the venue's clocks and most reporters' all lose more time than a lien had left, with its overtime, the venue learns too late that it has ended. A loss at a mark that was in doubt is then bad debt, where before its winner went without.

**What is left.** If the venue's wall clocks go back and most reporters' go back with them, the outage still counts as 30 days long, and so ends every lien on a link that has not answered within 30 s. That is outside what the guarantees assume.

**Test.** `a_link_that_stays_away_after_a_power_cut_forces_no_sale_and_frees_no_debtor` and the two after it, and the audit's `a_bound_that_drops_its_estimate_before_the_link_answers_is_found`.
