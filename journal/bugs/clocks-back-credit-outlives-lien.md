# Clocks that were set back hid an outage

**Found by** the simulator, and then the independent check of known faults, script `known/j6-clocks-back-credit-outlives-lien`.

**How it showed.** The venue was down while a lien expired, and its wall clocks were set back by as long. It then gave credit for that lien until a relay returned.

**Cause.** Only wall clocks measured the time between two processes.

**Fix.** The leader sends its clock to every replica, which notes it on disk with its boot time and the kernel's boot id. A new leader
starts no earlier than two replicas' notes allow. The note is on disk and not beside the witness, so it also
covers containers, which lose the witness at each restart.

After a reboot it counts the machine's uptime, if the machine's id is the same and a second replica counts as much.

For the time that the machines were off, a term's first block says whether it is measured, estimated or unknown. It is unknown if the wall clocks are behind what
was counted, as when a machine's clock is reset. It then counts as 30 days on each link until that echoes. An estimate is trusted for half a seizure window, as long as the grace, and then counts the same.

**Still open.** Wall clocks that go back by less than the time for which the machines were off. Credit can then outlive a lien on a dark link for half a window, where there was no limit.
On real processes, with a window of 10 s and the replicas' `clock` files deleted in place of a reboot, credit lasted 5 s where it lasted 18. With clocks set back by an hour, there was none where it lasted 21 s.

**Cost.** After clocks were reset, positions on a link that is not back within 30 s are closed, with no fee. After any other start with no measure of the outage, as after a power cut,
that happens to a link that is not back within half a window, however long its liens. Such a start waits up to a second for all five clocks. Blocks of version 3 have one more byte.

One small synced write every 28 s with the default window. The notes between replicas change. If two folders move to machines that
share their old machines' ids, while the ledger is down, its clock leaps ahead by their uptime.

**What failed on the way.** At first only a fresh echo ended the doubt. A lock that came just before it lapsed at once and went home, which hung 8 of 1,250 simulator seeds. Now any echo of the new term ends it, and messages wait for one.

No rule can close the rest. A short power cut with right clocks, and a long one with
clocks set back, leave the same disks, clocks and messages while a link is dark. A rule that ends credit in the second ends it in the first, and would close out every
solvent trader after any power cut from which a relay returns 30 s late. Asking the linked ledger for the time would let a party that is not trusted move the venue's clock.
Counting uptime without a machine's id cannot tell a reboot from a copied folder, or from a container that is given a new boot id at each start.

**Test.** `an_outage_is_counted_although_the_wall_clocks_go_back_during_it` and `an_outage_is_counted_although_all_five_reboot_and_their_wall_clocks_go_back`, in the replica crate, and the simulator's faults
`ClocksBack` and `ClocksBackAcrossReboot`. Also `the_bound_holds_if_the_venues_clocks_are_reset_in_a_power_cut` there, and
`wall_clocks_are_trusted_with_an_outage_for_half_a_window_of_running_time` in the ledger crate. `the_bound_holds_if_the_venues_clocks_lose_part_of_a_power_cut` and
`the_time_for_which_all_five_are_off_is_counted_although_their_wall_clocks_go_back` are expected to fail.
