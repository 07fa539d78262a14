# `lock --json` said that nothing was returned of a lock that came back whole

**Found by.** The independent check of clients, script `clients/small-wrong-answers`.

**How it showed.** It gave `"returned": "0"`, as for a venue that has not heard.

**Cause.** The amount was worked out from a lien that no longer existed.

**Fix.** It is taken from the venue's `lock_returned` event, on a feed that is opened before the lock is sent.

**Cost.** While the venue is silent, a lock waits 3 s for that feed before it is sent, within its deadline.

**What failed on the way.** Nothing.

**Test.** `a_lock_says_what_came_back_even_while_another_ledger_is_dark`.
