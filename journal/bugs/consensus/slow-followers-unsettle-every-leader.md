# With two slow followers and a lost leader, no leader lasted

**Found by** an independent test of links under load.

**How it showed.** Two followers had 6% of their time under 6,000 orders a second, and the leader was cut off. There was no leader for 4 to 7 s, then 14 to 17 terms in 25 s, and no certificate for 17 s.

**Causes.**

1. The slow followers were still reading the lost leader's appends, each of which renewed their loyalty, so they refused every pre-vote.
2. A leader stepped down when its second follower was 312 ms late, and handed over to the other quick replica, which did the same. A replica signs no block of an earlier term, so one that was a second behind signed nothing.

**Fix.** A follower whose leader has promised a pulse and sent none for a `--silence` grants pre-votes, whatever appends it reads. Pulses have their own connection. Its own timer still goes by appends, so a stuck connection alone starts no election.
Each term that ends for want of a majority makes the next wait four times as long, up to 5 s, until majorities have been prompt for 30 s.

Asking the follower whom it reaches, and staying unless it reaches more, was rejected. A slow replica answers one peer in time and the other not, at random, so the two would still take turns.

**Cost.** A leader that is cut off for the third time within half a minute keeps its clients for up to 5 s. The others elect a successor as quickly as before, unless they need the vote of a follower that it still reaches.
An independent test showed that case after ten pauses of the followers: the ledger stood still for 1.4 to 4.3 s, against 0.4 s.

**Still open.** The slow follower must [execute its backlog](two-slow-followers-leave-no-spare-signer.md) before it can sign.

**Test.** `followers_that_still_read_a_lost_leaders_appends_hold_up_no_election`, `a_majority_that_needs_a_starved_replica_settles_on_a_leader` and `a_leader_with_only_two_starved_followers_comes_to_stay`.
The model's leader used to lose its right to propose whenever a majority was late, which a real one does not. It now keeps it for the term.
