# After an outage of unknown length, a lock behind a full backlog went straight home

**Found by** the simulator: seed 31822 at commit 0534207a.

**How it showed.** The venue's clocks were reset, and one link stayed dark past its grace. Nine messages waited on it, with a `backlog_max` of 8. They were taken before the link's echo, so a new lock of 24 hours lapsed on arrival and was dropped.

**Cause.** Messages [wait for that echo](clocks-back-credit-outlives-lien.md) unless the backlog is full, since a ledger with too many unacknowledged replies takes no seizures, and so cannot echo. Only replies do that, but every message was counted.

**Fix.** Only the replies in the proof are counted, and the messages past its end, which may be replies.

**Cost.** None. A lock that is behind `backlog_max` of those still goes back to its owner.

**What failed on the way.** Waiting whenever the ledger had no seizure to apply did not mend the seed.

**Test.** `a_full_backlog_waits_for_that_echo_too_unless_it_is_of_replies` in the ledger crate, and the seed.
