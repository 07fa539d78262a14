# A read error that passed made replicas give up their snapshots and logs

**Found by** an independent test of replicas, disks and power cuts. 0.3.0 has it too.

**How it showed.** All five started while reads failed for under 3 s. They renamed everything to `damaged-*`, and only an older backup could bring the ledger back.

**Cause.** A start took one `EIO` for damage, and repaired the folder before any peer was known to hold the data. One such error on `holders` also made a folder count as old.

**Fix.** After a read error the replica counts as a lost disk, but sets nothing aside until it has a floor. Meanwhile it reads the folder again each second, and once more before the repair. If that works, it starts afresh. A start waits 5 s for `holders`.

**Cost.** A bad sector in `holders` delays a start by 5 s. If that file never becomes readable on three or four replicas, the ledger still needs an override, which then loses no block.

**What failed on the way.** Taking `damaged-*` files back later was not built. The repaired log reuses their numbers and frees their neighbours, so it would need a second recovery that is safe against crashes.

**Test.** `a_read_error_that_passes_costs_a_majority_nothing`, `nor_does_a_brief_one_in_the_file_of_holders` and `one_override_gives_up_a_majority_that_stays_unreadable`.

**What a test of the fix found.** An error of over 5 s also needed that override, since `holders` was then overwritten. It is now set aside and read each second, and the folder stops counting as old once that works. The test is `a_long_read_error_in_the_file_of_holders_costs_no_override`.
