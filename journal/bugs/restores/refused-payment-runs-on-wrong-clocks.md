# A refused payment ran after a restore, if some clocks were wrong

**Found by** an independent check of the record under faults, and an independent test of restores.

**How it showed.** It ran after a restore on machines that were two minutes behind, in 3 runs of 3. So it did when the lost blocks' clocks and the client's were both 108 s ahead.

**Cause.** The ledger stayed closed for 60 s by its own clock, to outwait old deadlines. Clients named a term only if they saw the ledger's clock ahead of theirs.

**Fix.** [Each order and payment names its timeline](../../timelines.md), whatever the clocks say.

**Tests.** `what_lost_blocks_decided_is_unknown_while_closed_once_reopened_and_after_its_deadline`, and each client's run of `docs/timeline-cases.json`.
