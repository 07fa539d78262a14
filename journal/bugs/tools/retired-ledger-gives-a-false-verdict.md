# A retired ledger gives a false verdict on the backing

**Found by.** An independent test of the operator's tools.

**How it showed.** While a retired ledger with a pool was down, `backing --full` said `deficit`, and a history kept that as the day's statement. After a restore, the short form said `backed` for a retired ledger's pool that had been paid out.

**Cause.** The verdict ignored any doubt about a retired ledger. The full form then counted its pool as nothing, and the short form took the venue's word for all of it.

**Fix.** Rust and Python work out the surplus with and without what cannot be compared. If that decides between `backed` and `deficit`, the verdict is `unproven`.
Making it `unproven` for any such pool was rejected: a ledger that is lost for good would end the daily statements, even when the fund can bear the loss.

**Cost.** No daily statement is saved while winners need a pool that cannot be compared.

**Test.** `a_retired_ledger_that_is_down_leaves_the_verdict_open_if_winners_need_its_pool`, and two published vectors that Python checks too.
