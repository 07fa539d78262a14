# A debt was booked against a dark ledger while a healthy lien expired

**Found by.** The independent check of special states that meet, script `money2/healthy-lien-goes-home-unseized`.

**How it showed.** The trader got all $30,000 back, and the fund lost $8,047.

**Cause.** The order of seizures ignored links, and an unconfirmed seizure counted as paid.

**Fix.** Dark links are seized from last. A claim on a link that is not dark pays, in its last seizure, for what is
unconfirmed on dark ones.

**Cost.** A long-lived lien may pay before one that expires sooner. If both seizures land, the second is the owner's
cash, less the conversion fee.

**What failed on the way.** In the trial rules a last seizure on a dark link called for another, and a debt of $100 took
a whole lien.

**Test.** `a_healthy_lien_pays_once_for_a_seizure_on_a_dark_link`, `a_seizure_on_a_dark_link_calls_for_no_other_there`,
`an_election_makes_no_seizure_in_flight_count_as_late`.
