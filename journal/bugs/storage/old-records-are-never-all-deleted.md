# Replicas kept some records of 0.4.0 for ever

**Found by** an independent test of the operators' tools, in 0.5.0.

**How it showed.** With full summaries, `old_record_bytes` never reached 0.

**Cause.** The observers pruned those blocks, so no report covered them.

**Fix.** A report covers the blocks that retention has dropped.

**Test.** `a_report_covers_what_has_expired_and_ends_at_the_last_synced_block`.
