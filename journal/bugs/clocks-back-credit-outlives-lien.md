# Clocks that were set back hid an outage

**Found by** the simulator, and then the independent check of known faults, script `known/j6-clocks-back-credit-outlives-lien`.

**How it showed.** The venue was down while a lien expired, and its wall clocks were set back by as long. It then gave credit for that lien until a relay returned.

**Cause.** Only wall clocks measured the time between two processes.

**Fix.** The leader sends its clock to every replica, which notes it on disk with its boot time and the kernel's boot id. A new leader
starts no earlier than its own note, or those of two followers, allow. The note is on disk and not beside the witness, so it also
covers containers, which lose the witness at each restart.

**Cost.** One small synced write every 50 s. The notes between replicas change.

**What failed on the way.** An outage in which the machines also reboot is still uncounted, and three ways to cover it were worked through and
dropped. Counting the time since the reboot cannot tell a reboot from a folder that was copied to a machine with a long uptime, and a stamp can never be
taken back. Giving no credit until each link's first echo would close out solvent traders after every real power cut in which a relay is
late. Asking the linked ledger for the time would let a party that is not trusted move the venue's clock.

**Test.** `an_outage_is_counted_although_the_wall_clocks_go_back_during_it`, in the replica crate, and the simulator's fault `ClocksBack`. The test
`an_outage_is_counted_although_all_five_reboot_and_their_wall_clocks_go_back` is expected to fail.
