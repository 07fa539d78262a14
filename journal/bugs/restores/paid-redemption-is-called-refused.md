# A redemption that was paid was called refused

**Found by** an independent test of restores.

**How it showed.** A redemption ran and was paid, and its answer was lost with the ledger. The client sent it again, and the restored ledger refused it as `paused`, "try again". A caller who did so paid its payee twice.

**Cause.** A restored ledger said `outcome_forgotten` only if the deadline was before the restore's stamp. Nothing else showed that a command was from before.

**Fix.** [Each order and payment names its timeline](../../timelines.md), and gets `outcome_forgotten` ahead of any other refusal.

**Tests.** `what_lost_blocks_decided_is_unknown_while_closed_once_reopened_and_after_its_deadline`, and each client's run of `docs/timeline-cases.json`.
