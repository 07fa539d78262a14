# The audit stopped comparing claims with liens once a retired ledger was switched off

**Found by** the independent check of the operators' procedures, scripts `operators/audit_after_retirement`, `operators/audit_state_after_retirement` and `operators/audit_false_checkpoint`.

**How it showed.** With $4,900 of credit on a lien that did not exist, the audit said that it was clean. `audit --state` refused its own file from the second run on. After a restore, a repair and a rotation it reported false checkpoints that were true.

**Cause.** The auditor inferred the choice of `--ledger` from which ledgers it was not reading. A ledger that was gone looked the same as one that was left out, so the audit took itself for an audit of the venue alone.

**Fix.** The choice is a field of its own. A saved state tells the two apart by its list of gone ledgers, which released states have too. An audit that is following also notices a retired ledger that is switched off meanwhile, and `--from-now` takes up one that answers again.

**Cost.** None.

**What failed on the way.** The first test of changed keys passed without the fix. The alarm needs an exported state that is later than the keys which signed the proofs.

**Test.** `the_other_ledgers_are_still_compared_with_the_venue_once_one_is_gone` and the three tests after it, in `crates/checks/audit/tests/audit/membership.rs`.
