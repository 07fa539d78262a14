# A lien on a slow link never paid for a seizure on a dead one

**Found by.** An independent test of lagging links.

**How it showed.** A debt was booked on a dead link, while 30,000 SALT on a link that was 1.2 s late each way went home. The fund lost $8,059.

**Cause.** Both links were dark, and no claim on a dark link stood in for another. Only the first such claim was tried at all.

**Fix.** A last seizure pays for what is unconfirmed on other dark links, whether or not its own is dark, and every holding is tried.

**Cost.** If both seizures land, the second is the owner's cash, less a conversion fee.

**Test.** `a_slow_link_pays_for_a_dead_one`, `two_slow_links_pay_once_each_and_the_second_payment_is_cash`, and the audit's `a_slow_link_does_not_pay_for_a_dead_one`.
