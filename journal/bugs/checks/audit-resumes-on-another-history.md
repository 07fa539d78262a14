# An audit took another block of the same number for the one that it had reached

**Found by** the independent check of the operators' procedures, as a lead under `operators/history_after_survivor_restore`.

**How it showed.** After a restore from an early backup and then from a later one, `audit --state` failed with `records_gone`. With the records still there, it would have applied one history's blocks to the model of another.

**Cause.** The audit judged by number whether a restore had kept its last block. A later backup, or a survivor whose log ends in blocks that never committed, has other blocks under the same numbers.

**Fix.** After any restore, the audit reads that block again and compares its term, stamp and height. If it differs or is gone, the audit takes the exported state.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `an_audit_goes_on_after_a_later_backup_replaces_an_earlier_one` in `crates/tidewater/tests/tidewater/audits.rs`.
