# With a silent link, partial cuts send the leadership round

**Found by** an independent check of [a fix](partly-cut-off-leader-keeps-its-place.md), as `venue-with-a-silent-link-goes-round`.

**How it showed.** A restored ledger had a link that was not repaired, and each replica was cut off from one or two others. Its leader changed 11 or 12 times in a minute. No receipt waited more than 0.2 s.

**Cause.** Such a link gets no certificates by design, and a retired ledger's stays so for good. The watchdog takes that for missing signers, and every leader has a follower that reaches a replica which it cannot.

**Fix.** Silent links are left out when the leader checks whether it still certifies blocks.

**Test.** `a_restored_ledger_keeps_its_leader_through_partial_cuts`, in the replica crate.
