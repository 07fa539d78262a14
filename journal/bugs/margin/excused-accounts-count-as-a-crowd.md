# Accounts that a grace excused took others' wait for the book

**Found by.** Reading the code.

**How it showed.** After an outage, 1,000 accounts had lapsed claims on a link that was not back. One mild breach on another link was closed off the book at once.

**Cause.** No breach waits for the book while over 1,000 accounts are waiting for liquidation. That count included accounts that a grace kept from being liquidated.

**Fix.** They are counted only once their excuse ends. `in_breach` in the risk view is the same count.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `accounts_that_a_grace_excuses_take_nobodys_wait_for_the_book`.
