# The audit kept the proceeds of a closed account

**Found by.** An independent test of version 5's money rules, before their release.

**How it showed.** An account lost what a last seizure had raised, released everything, returned and won. The audit called the next write-down `wrong_write_down`, though it was right.

**Cause.** The venue forgot an account's proceeds as it closed the account, and the audit did not.

**Fix.** Both now [drop proceeds as they are lost](../restores/lost-proceeds-shield-later-gains.md), so an empty account has none, and closing it needs no rule.

**Cost.** None beyond that fix.

**Test.** `an_account_that_lost_its_kept_margin_and_left_returns_as_any_winner`, in the audit's `losses.rs`.
