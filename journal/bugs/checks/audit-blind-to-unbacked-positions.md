# The audit called positions with no collateral clean

**Found by** the independent checks of the money rules, whose scripts in `money/`, `money2/` and `links/` nearly all ended with a clean audit.

**How it showed.** A trader kept $80,000 of positions with nothing locked, or took its collateral home while it owed, and `tidewater audit` exited with 0.

**Cause.** The search for missed closes and seizures passed over every account that had any price in doubt, and expected only bankruptcies to be closed in a grace. Nothing looked at a lien that was about to expire.

**Fix.** For blocks of version 3, an account has the benefit of its doubts and no more. The new check `unbacked_position` reports a position that has no collateral, or that rests on a lien with under half a window left. A debt at such a lien is a `missed_seizure`. Drops, reducing fills, forced closes and payouts are judged at the worse values, and nothing may be closed, dropped or cancelled while a link is awaited. The checks were written from the manual.

**Cost.** Blocks of version 2 are still judged by the rules that they ran under. For the first seconds after it resumes, the audit allows whatever an election or an outage could explain.

**What failed on the way.** Seeded histories showed four false alarms in the first draft: a close that passes over its own orders, a settlement that waits for an asset's price, a call on an asset whose price is in doubt, and a liquidation that an overdue seizure makes a lapse's. The last was missing from the manual.

**Test.** `crates/checks/audit/tests/audit/backing.rs` runs each history under both versions, and requires that version 2 is caught once its blocks are relabelled. `margin_is_backed_through_faults_that_overlap` in `tests/search` judges the venue by outcomes.
