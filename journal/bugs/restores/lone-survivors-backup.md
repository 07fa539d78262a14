# A lone survivor's backup kept blocks that never committed

**Found by:** a review of backups.

**How it showed:** A deposed leader's log ended in blocks that the ledger had replaced. With the other replicas down, `backup` kept them with a warning, so a restore could run a command that had been refused.

**Cause:** It asked only replicas whether the ledger had gone on.

**Fix:** If the ledger is down, it asks the observers, which have only committed blocks.

**What remains:** With no observer either, the disk is the same whether those blocks were saved or replaced, so [no rule can tell](restore-runs-a-refused-command.md).

**Test:** `a_lone_survivors_backup_is_refused_if_an_observer_has_other_blocks`. Expected to fail: `with_no_observer_a_lone_survivors_backup_keeps_no_block_that_the_ledger_replaced`.
