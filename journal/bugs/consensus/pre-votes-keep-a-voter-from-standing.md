# Granting pre-votes kept a replica from standing

**Found by** a review of the design.

**How it showed.** Only one replica reached a majority. After it had heard nothing for 0.5 s, the ledger had no leader for between 8 s and over 120 s.

**Cause.** Each pre-vote that a replica granted put its own turn off by a round, and the others, which could never win, kept asking.

**Fix.** A pre-vote puts a replica's turn off only once, until it has stood itself or heard a leader.

**Not chosen.** Never putting it off. The seats' turns are 42 ms apart, so at a longer round trip or sync several would stand at once and could split the vote.

**Test.** `candidates_that_cannot_win_do_not_keep_the_one_that_can_from_standing`, in the consensus crate.
