# An audit from an exported state rejected a price that the operators had set just before

**Found by** a run of 1,000 of the audit's seeded histories.

**How it showed.** It reported `bad_price` for a confirmed jump, or `wrong_loss` for the closes at a delisting.

**Cause.** An exported state gives neither a confirmation nor a final price that has yet to become the mark.

**Fix.** A price that is in doubt in the state may take its next value on trust.

**Cost.** That one move is not checked against the rule on suspect prices.

**What failed on the way.** Nothing.

**Test.** `a_state_is_exported_before_a_confirmed_or_final_price_has_become_the_mark` in `crates/checks/audit/tests/audit/false_alarms.rs`.
