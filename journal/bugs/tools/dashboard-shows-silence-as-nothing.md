# The dashboard showed what a silent ledger holds as nothing

**Found by.** The independent check of the dashboard in a browser, find 4.

**How it showed.** Keepers said "None", "Locked in all" had no warning, and a mistyped key looked like an empty account.

**Cause.** Only two panels looked at which ledgers had answered.

**Fix.** All do. Lists from the history also name a ledger that it is behind.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `test_what_a_silent_ledger_holds_is_not_shown_as_nothing`.
