# A top-up on a suspended link was shown as a release

**Found by:** the independent check of links, script `links/frozen-top-up-shown-as-release`.

**How it showed:** 500 that were topped up showed as `releasing`, and `wait_for_credit` returned at once.

**Cause:** A frozen end queues no lock, and whatever was neither claimed nor queued counted as a release.

**Fix:** While either end is frozen or restating, the unclaimed rest counts as `locking`, since the repair claims it.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `on_a_frozen_link_what_is_unclaimed_waits_to_be_claimed`.
