# A test of skipped prices races its cluster's oracle

**Found by.** CI, where `test_the_receipt_names_a_number_that_is_not_listed` failed once.

**How it showed.** The receipt named a sound price as skipped, beside the unlisted one.

**Cause.** The test and its cluster's oracle report with one key. A later report of the oracle's ran first, so the venue rightly skipped the older price.

**Fix.** The test holds the oracle back, and dates its report after the oracle's last. Its assertions are the same.

**Cost.** None.

**Test.** That one.
