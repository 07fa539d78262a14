# A keeper on a timer spent its budget on top-ups that came back

**Found by.** The independent check of leads, script `leads/keeper-once-spends-its-budget`.

**How it showed.** Three runs at a full supply cap used all of a budget of 20,000, and added nothing.

**Cause.** Only a keeper that stayed up remembered a return.

**Fix.** It asks the venue how much room the account has, with the new query `Room`, and adds no more.

**Cost.** One more read before a top-up. If that fails, it tops up as before.

**What failed on the way.** The `room` in the risk view leaves out the account's reserve, which exists for just such a top-up.

**Test.** `a_keeper_spends_no_budget_on_what_a_full_cap_would_send_back`.
