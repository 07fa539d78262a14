# The audit called a debt unsettled that arose just after the settlement

**Found by** the independent run of 4,000 simulator seeds, seeds 20744, 21633, 21983, 23384 and 23773, and script `known/seed20744-audit-fill-in-settlement-block`.

**How it showed.** In plain use the audit exited with 3, for `missed_seizure`.

**Cause.** The audit looked for debtors at the end of the settlement's block. A fill later in that block could make a debt that the round had rightly not seen.

**Fix.** An account that changed in that block is not taken for a debtor that the round missed.

**Cost.** The audit, which samples accounts, passes over those that traded in the settlement's own block.

**What failed on the way.** Nothing.

**Test.** `a_fill_makes_a_debt_after_the_round_of_its_settlements_block` in `crates/checks/audit/tests/audit/false_alarms.rs`.
