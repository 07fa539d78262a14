# Clocks that were set back hid an outage

**Found by** the simulator, and then the independent check of known faults, script `known/j6-clocks-back-credit-outlives-lien`.

**How it showed.** The venue was down while a lien expired, and its wall clocks were set back by as long. It then gave credit for that lien until a relay returned.

**Cause.** Only wall clocks measured the time between two processes.

**Fix.** The leader sends its clock to every replica, which notes it on disk with its boot time and the kernel's boot id. A new leader
starts no earlier than two replicas' notes allow. The note is on disk and not beside the witness, so it also
covers containers, which lose the witness at each restart.

After a reboot it counts the machine's uptime, if the machine's id is the same and a second replica counts as much.

**Cost.** One small synced write every 28 s with the default window. The notes between replicas change. If two folders move to machines that
share their old machines' ids, while the ledger is down, its clock leaps ahead by their uptime.

**What failed on the way.** The time for which all the machines are off is still uncounted, and no rule can count it. A short power cut with right clocks, and a long one with
clocks set back, leave the same disks, clocks and messages while a link is dark. A rule that ends credit in the second ends it in the first, and would close out every
solvent trader after any power cut from which a relay returns 30 s late. Asking the linked ledger for the time would let a party that is not trusted move the venue's clock.
Counting uptime without a machine's id cannot tell a reboot from a copied folder, or from a container that is given a new boot id at each start.

**Test.** `an_outage_is_counted_although_the_wall_clocks_go_back_during_it` and `an_outage_is_counted_although_all_five_reboot_and_their_wall_clocks_go_back`, in the replica crate, and the simulator's faults
`ClocksBack` and `ClocksBackAcrossReboot`. The test `the_time_for_which_all_five_are_off_is_counted_although_their_wall_clocks_go_back` is expected to fail.
