# Slow syncs deposed each new leader

**Found by** the independent check of users' reports, script `reports/slow-syncs-depose-each-new-leader`.

**How it showed.** With syncs of 0.3 s or more, a leader's crash cost dozens of terms, and up to 40 s without a receipt.

**Cause.** A follower gets no second heartbeat until it has synced its answer to the first, and took that wait for the leader's silence.

**Fix.** A winner sends pulses until its first entry has committed, for up to eight times `--silence`.

**Cost.** A winner whose own disk hangs just then is replaced after 2 s, and not after 0.25 s.

**What failed on the way.** Nothing.

**Test.** `followers_that_wait_for_their_own_disks_do_not_depose_a_new_leader`, in the consensus crate.
