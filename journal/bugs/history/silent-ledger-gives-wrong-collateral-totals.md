# With a gap and a silent ledger, a collateral statement had wrong totals

**Found by** an independent test of the operator's tools.

**How it showed.** A whole statement closed with 0 locked of 400, and a range left out an idle holder's asset.

**Cause.** Only holdings show what moved in a gap. The check for them passed a statement with no bounds, and ran only for assets that had an entry left.

**Fix.** It runs for every ledger before the first line, and refuses any statement that goes past a gap, as the cash statement does. [A retired ledger](retired-ledger-ends-ranged-collateral-statements.md) is the exception.

**Cost.** While a ledger with a gap or a dropped segment is down, nobody gets a collateral statement that goes past that gap.

**Test.** `while_a_ledger_is_silent_no_owners_statement_goes_past_its_gap` in `crates/access/history/tests/history`.
