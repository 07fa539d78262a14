# `sub-account sweep` left a gain behind

**Found by:** an independent test of money.

**How it showed:** It exited with 4 and left $117, if the parent had locked nothing for itself.

**Cause:** A cash transfer needed an open account at its destination.

**Fix:** From version 5 a transfer to the parent opens its account.

**Cost:** None.

**Test:** `cash_comes_back_to_a_parent_that_has_no_account`.
