# After a stall, a lagging link lapsed a sound lien

**Found by** an independent test of lagging links.

**How it showed.** A ledger stalled for 45 s, and its relay ran 1.5 s late each way. The bound stayed 47 s too high, and a solvent trader was closed with over three windows left on its lien.

**Cause.** Only a fresh echo moved the bound, so it kept every height that the ledger had missed.

**Fix.** Any echo of the current term that lowers the bound is taken. The link stays stale.

**Cost.** None.

**Test.** `a_stale_echo_takes_a_stall_out_of_the_bound_and_leaves_the_link_stale`, in the ledger crate.
