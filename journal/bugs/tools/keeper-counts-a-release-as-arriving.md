# A keeper counted a release as collateral on its way to the venue

**Found by.** An independent check of the clients, as `keeper-counts-a-release-as-arriving`. Its script was lost, so the test reproduces it
from the name.

**How it showed.** While a release was in flight, thin margin was not topped up.

**Cause.** A lock that landed between two reads looked like a release, so the keeper counted both.

**Fix.** The account is read again if it is older than the link. The keeper counts only locks, and none from a retired ledger or on a frozen
link.

**Cost.** Sometimes one more read.

**What failed on the way.** Nothing.

**Test.** `a_keeper_does_not_count_a_release_as_arriving_nor_send_a_top_up_twice`.
