# Sixteen connections could take all of a gateway's readers of records

**Found by:** the project's own review, and an independent test under load.

**How it showed:** Each opened four streams of records, and every other reader was refused.

**Cause:** A stream kept its turn for ever, and nobody could wait for one.

**Fix:** Readers wait, and hold their turns [on lease](../../shared-pools.md).

**Cost:** With over 64 readers of a ledger, some are disconnected in turn, and must resume. A refusal takes 10 s.

**Test:** `an_audit_reads_records_through_a_gateway_whose_readers_are_all_taken` in `replica`.
