# A gateway with an older file left an added ledger out of statements, in silence

**Found by:** an independent tester of the edges, script `statement-omits-added-ledger`.

**How it showed:** After `add-ledger`, a gateway that had not been restarted gave a collateral statement and a list of entries without that ledger, and
with no mark or warning.

**Cause:** Both went by the ledgers in the gateway's deployment file.

**Fix:** The gateway asks the venue for its ledgers, and marks those answers `tidewater-history-only` if it lacks one, or if the venue does not say.

**Cost:** One small query of the venue for each such request. While no replica of the venue answers, every collateral statement is marked.

**What failed on the way:** The first fix took a silent venue for one that had added nothing.

**Test:** `a_ledger_joins_backs_a_position_and_is_retired_with_no_replica_restarted` and `with_the_venue_down_a_statement_ends_at_the_cash` in `tidewater`.
