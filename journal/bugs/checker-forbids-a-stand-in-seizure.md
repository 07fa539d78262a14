# The checker forbids a seizure that stands in for another

**Found by.** The checker, which failed once in CI.

**How it showed.** `seized_only_what_is_owed` reported a seizure of $2,020 from an account that owed nothing. An equal seizure had been unconfirmed for 9 s on a dark link, and its lien might have expired.

**Cause.** From version 5 a lapsed claim stands in for such a seizure, and the checker still had the rule of version 4.

**Fix.** For a lapse, the checker leaves out the cash of unconfirmed seizures on liens that expire earlier. It does not work out whether those were sealed or overdue, which the audit does.

**Cost.** None.

**Test.** The record that failed now passes, and its doctored copies still fail.
