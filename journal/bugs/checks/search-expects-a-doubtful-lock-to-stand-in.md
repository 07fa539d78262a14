# The money search expected a lock in doubt to pay for a seizure on a dark link

**Found by.** The money search: history 8381 of `margin_is_backed_through_faults_that_overlap`.

**How it showed.** "Expiry past a debt", for $1.50 of seizures that a dark link had yet to confirm.

**Cause.** The only claim on a fresh link had been locked while its price was in doubt, and so pays only what no other claim could. The search allowed for that
only if every ending claim was of that kind.

**Fix.** It expects no such claim to stand in for an unconfirmed seizure. The venue is unchanged.

**Cost.** None. If that seizure is late, the debt stays on the account, as after any long outage.

**What failed on the way.** Having the venue seize those units was dropped on paper. If the first seizure landed, their owner would have sold them at the old price.

**Test.** That history, with `SEARCH_SEED=8381`.
