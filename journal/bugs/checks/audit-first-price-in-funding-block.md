# The audit expected no funding in the block of a market's first price

**Found by** the independent run of 4,000 simulator seeds, seed 21884, and script `known/seed21884-audit-after-late-first-price`.

**How it showed.** If the oracle first started after a settlement was due, the audit exited with 3, for `wrong_funding`.

**Cause.** Funding is paid on the anchor, which the model started from the old mark. Before the first price that is zero.

**Fix.** A market's first price is also its first anchor.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_first_price_comes_in_a_block_that_pays_funding` in `crates/checks/audit/tests/audit/false_alarms.rs`.
