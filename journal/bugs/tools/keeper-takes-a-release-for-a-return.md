# A keeper took a release for a returned top-up

**Found by.** An independent check of the clients, as `keeper-takes-a-release-for-a-return`. Its script was lost, so the test reproduces it
from the name.

**How it showed.** It said `lock_returned`, and left the asset alone for ten minutes.

**Cause.** It went by the lien's `dropped`, which a release raises too.

**Fix.** It goes by the venue's `lock_returned` event.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_keeper_does_not_take_a_release_for_a_returned_top_up`.
