# Two slow followers leave no spare signer

**Found by.** An independent test that recorded requests under lasting overload. 0.3.0 has it too.

**How it showed.** Two of the venue's followers shared a core with 14 busy loops, while unfunded keys set 20,000 switches a second for 44 s. They fell 19 to 25 s behind, and the status was `healthy`.
One quick follower was then killed. The link stayed stale for 18 to 41 s, and with a window of 10 s a seizure was late. The default window was not tried.

**Cause.** Flow control (`Followers::last_of_quorum`) watches only the second quickest follower, and the governor ignores any that is over 250 ms behind. A running follower replays its whole backlog, since it fetches a snapshot only while Raft is stopped.

**Fix.** None has been tried: this is open. The third quickest follower's lag could be bounded more loosely while it makes progress, or a follower that is far behind could fetch a snapshot.

**Test.** `a_lasting_flood_leaves_one_of_two_such_followers_fit_to_sign`, which is expected to fail.
