# Replicas with different numbers of threads diverge at an activation

**Found by:** the simulator, in 3 of about 4,400 seeds. A review of the design found the cause.

**How it showed:** At c26deefc, in seeds 930043, 932571 and 933595, the replica that the venue was restored on differed from three peers, and rebuilt itself from them.
My first guess was state that a snapshot leaves out. It was wrong: that replica was only the one without shards.

**Cause:** With several shards, `with_chores` took the links' books away for a helper thread, and left an empty value in their place. The first block of
version 5 reads the links' last statements, to record shortfalls from repairs under version 4. So if version 5 was activated between two repairs, sharded
replicas recorded no shortfall and outvoted the replica that was right. Withdrawals could then have resumed over bad debt.

**Fix:** ef10afe4 keeps the books in place in an activation's block, and the frozen venue of version 5 has that fix. The live venue lends the books and the calendar
in every block, whatever its threads, and any use of them meanwhile panics. So a mistake of this kind now fails every test that reaches it.

**Seeds:** 930043 fails at a54a5ae5 and passes with the fix alone. 932571 and 933595 pass both before and after it, since later commits had shifted them. So they
are not shown to have had this cause, though all three are upgrade seeds.

**Test:** `an_activation_in_the_middle_of_the_repairs_holds_withdrawals` in crates/rules/venues/tests/repair, which has a sharded follower, and the two tests in `chores.rs`.
