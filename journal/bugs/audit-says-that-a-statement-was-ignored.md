# The audit says that a repair's statement was ignored (open)

**Found by** the simulator, seed 51508 at `95aa2911`. It has not been shown on real processes.

**How it showed.** The venue and a collateral ledger were both restored, with a suspension and seven halves of repairs. The audit reported `wrong_repair`: a statement's end arrived, and the venue neither applied nor refused it.

**Cause.** Not traced. The venue drops a statement if its link is no longer being repaired in that block, and the audit expects a verdict on each. So it may be a false alarm.

**Fix.** None was tried, since it was found too late.

**Test.** `the_audit_is_clean_when_both_ends_of_a_link_are_restored_amid_repairs`, in the simulator's crate, is expected to fail.
