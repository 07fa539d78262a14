# The checker forbids a seizure that stands in for another

**Found by.** The checker, which failed once in CI.

**How it showed.** `seized_only_what_is_owed` reported a seizure of $2,020 from an account that owed nothing. An equal seizure had been unconfirmed for 9 s on a dark link, and its lien might have expired.

**Cause.** From version 5 a lapsed claim stands in for such a seizure, and the checker still had the rule of version 4.

**Fix.** For a seizure from a lapsed claim, the checker leaves out the cash of unconfirmed seizures on liens that expire earlier, if those were made from lapsed claims or are half a window old.
A review by a model found three more rules that it lacked, each for a price in doubt: held units and their return, provisional cash after a fall, and margin at a reported mark. It now allows those too.

**Cost.** The checker does not work out whether a claim was sealed or overdue, or how many units should be held or kept.

**Test.** The record that failed now passes, and its doctored copies still fail. That record has none of the other three cases, so `checker/tests/test_seizures.py` makes small records of them.
