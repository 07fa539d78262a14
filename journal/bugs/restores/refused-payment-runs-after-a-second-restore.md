# A refused payment ran after a second restore

**Found by** an independent check of the record under faults.

**How it showed.** On a ledger that had been restored once, a payment was refused while the clocks were 100 s ahead. After another restore the same bytes ran, in 4 runs of 4.

**Cause.** A restore's term is the time in microseconds, and a request id had four bytes for it. Clients wrote `ffffffff`, which named nothing. The fixtures skipped only a million terms, which fit.

**Fix.** [Each order and payment names its timeline](../../timelines.md). The fixtures' restores now go to a real restore's terms.

**Tests.** `what_lost_blocks_decided_is_unknown_while_closed_once_reopened_and_after_its_deadline`, and each client's run of `docs/timeline-cases.json`.
