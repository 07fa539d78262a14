# The audit calls a position unbacked while a sealed claim's seizure is unconfirmed

**Found by.** An independent test with 240 accounts, a window of 8 s, liens of 13 to 60 s, wrong feeds, and links cut for up to 14 s.

**How it showed.** Some runs end with `P2 unbacked_position`. Two accounts were traced. Each passes the check if its unconfirmed cash from sealed claims is counted.

1. Its marks were suspect, and its lapsed claims were sealed, on a dark link. Last seizures had brought its balance to $1,029, where the check asks for $343. Without $1,352 of sealed cash, its equity was -$202.
2. It had no claim left, a position in an open market, and a balance of $603, where the check asks for $365. Without $716 of sealed cash, its equity was -$113. It still had a position 100 blocks later.

**Cause.** The first is in the second half of the audit's `is_unbacked`, which asks an ending claim to pay for positions that cannot be closed. It adds back overdue cash but not sealed cash, so no seizure from a sealed claim can satisfy it. The venue's `margin_to_keep` counts that cash.
The second comes from the first half, `must_close_now`. No event names a seal, so the audit infers it, and it took cash for sealed that the venue rightly counted:

- A close for a lapse stops at a maker whose link has just gone stale, and the claim is not sealed until that close has run. The audit counted those blocks as idle. So it took the claim's own last seizure for one from a sealed claim.
- A renewal past the lapse makes a sealed seizure's cash count again. The audit kept its flag.

Each gives the second account's state in a test. That account's record was not kept, so which of them it met is not known. Two alarms from new runs were traced, and both were of the first form.

**Fix.** Only the audit changes. It counts what a sealed claim has paid toward positions that cannot be closed, infers no seal while a maker may be spared, and follows renewals.

**Cost.** That half of the check no longer notices an unsealed claim that fails to stand in for sealed cash. `bad_debt` still fails such a seizure if it is late and leaves a debt.

**Test.** In the audit's `seals.rs`: `a_sealed_claim_pays_the_margin_of_a_halted_position_on_a_dark_link`, `a_claim_is_not_sealed_while_its_close_waits_for_a_spared_maker` and `cash_from_a_sealed_claim_counts_once_its_lien_is_renewed`.
