# Clocks that were set back hid an outage

**Found by** the simulator, and then the independent check of known faults, script `known/j6-clocks-back-credit-outlives-lien`.

**How it showed.** The venue was down while a lien expired, and its wall clocks were set back by as long. It then gave credit for that lien until a relay returned.

**Cause.** Only wall clocks measured the time between two processes.

**Fix.** The leader sends its clock to every replica, which notes it on disk with its boot time and the kernel's boot id. A new leader
starts no earlier than two replicas' notes allow. The note is on disk and not beside the witness, so it also
covers containers, which lose the witness at each restart.

After a reboot it counts the machine's uptime, if the machine's id is the same and a second replica counts as much.

For the time that the machines were off, a term's first block says whether it is measured, estimated or unknown. Unless it is measured, the bound on each link is past
every expiry until that link echoes. If the wall clocks are behind what was counted, every lien counts as one that may have expired.
Otherwise every claim is `expiring`, and their estimate says which have lapsed, for half a window.

That left wall clocks that go back by less than the time for which the machines were off: credit could outlive a lien on a dark link for half a window.
In version 4 [the reporters' clocks time the outage](../../timed-reports.md), before any price counts.

**Cost.** After a power cut, home releases that were on their way are refused, and positions on a link that is not back within half a window are closed, with no fee, however long their liens. After clocks were reset, that takes 30 s.
Such a start waits up to a second for all five clocks, and moves the venue's clock on by at least `stale_after`. Blocks of version 3 have one more byte.

One small synced write every 28 s with the default window. The notes between replicas change. Uptime counts only
[with the firmware's id](moved-containers-make-the-clock-leap.md).

**What failed on the way.**

- At first only a fresh echo ended the doubt. A lock that came just before it lapsed at once and went home, which hung 8 of 1,250 simulator seeds. Now any echo of the new term ends it, and messages wait for one.
- Counting every unmeasured outage as longer than any lien ends the open part, and was built and run. After a power cut of 3 s with right clocks, a solvent trader with a day left on its lien was then closed out once its relay was 30 s late.
- Lapsing every claim at once, while the grace put off its close, ended the credit too, and passed on real processes. Independent testers then [found six new bugs](power-cut-lapses-every-claim.md) after ordinary power cuts, so it was undone.
- It seemed that no rule could have both, which was wrong: reports can carry another clock. A short power cut with right clocks, and a long one with clocks set back, leave the same disks, clocks and messages while a link is dark. P2 needs the credit gone in the second.
  The promises that a claim is warned of before it lapses, and that a trader who renews in time is never closed out, need it kept in the first. The first is the ordinary fault, and the second is outside what the guarantees assume of clocks.
- Asking a linked ledger for the time would let a party that is not trusted move the venue's clock. Counting uptime without a machine's id cannot tell a reboot from a copied folder.

**Test.** In the replica crate: `an_outage_is_counted_although_the_wall_clocks_go_back_during_it`, `an_outage_is_counted_although_all_five_reboot_and_their_wall_clocks_go_back`,
`the_bound_holds_if_the_venues_clocks_are_reset_in_a_power_cut` and `a_reboot_too_quick_for_the_wall_clocks_to_show_is_still_an_outage`.
In the venue crate, `tests/repair/power_cuts.rs` and `reporters_clocks.rs`. The simulator has the faults `ClocksBack` and `ClocksBackAcrossReboot`.
