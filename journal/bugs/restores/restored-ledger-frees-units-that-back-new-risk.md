# A restored ledger let go of units that still backed new risk

**Found by.** An independent test of the runbook.

**How it showed.** A ledger was restored from before a lock, within `stale_after`. The owner sent the units away, and then opened a position on them.

**Cause.** A restored ledger signs nothing, so the venue learns of it only when the link goes stale. Transfers ran at once.

**Fix.** From version 5 it refuses transfers for twice `stale_after`. The venue can still take an order on a lost lien until the link is stale, as it could just before the loss. Any debt that results is a [shortfall](../../shortfalls.md).

**Cost.** Transfers wait 4 s after a restore. The refusal may be retried.

**Test.** `the_units_of_a_lost_lien_cannot_leave_while_they_back_new_risk`.
