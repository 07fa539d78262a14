# Two slow followers leave no spare signer

**Found by.** An independent test that recorded requests under lasting overload. 0.3.0 has it too.

**How it showed.** Two of the venue's followers shared a core with 14 busy loops, while unfunded keys set 20,000 switches a second for 44 s. They fell 19 to 25 s behind, and the status was `healthy`.
One quick follower was then killed. The link stayed stale for 18 to 41 s, and with a window of 10 s a seizure was late. The default window was not tried.

**Cause.** Flow control (`Followers::last_of_quorum`) watches only the second quickest follower, and the governor ignores any that is over 250 ms behind. A running follower replays its whole backlog, since it fetches a snapshot only while Raft is stopped.

**Fix.** None: this is open. It takes three faults at once. A replica signs only what it has executed, so to have a fourth signer ready at all times, the ledger must go at the pace of one of two slow machines.

**What failed on the way.** Flow control was made to hold the third quickest follower within a second. `two_slow_followers_do_not_hold_the_ledger_to_their_speed_and_three_do` then failed: two slow followers cost as much as three.
The test below still failed too, probably because the reserve that passes a full window is enough to outrun them.
A follower that is far behind could fetch a snapshot, which would shorten the wait, and leave a gap in its records. That was not built.

**Test.** `a_lasting_flood_leaves_one_of_two_such_followers_fit_to_sign` and `two_slow_followers_leave_a_spare_signer` are expected to fail.
