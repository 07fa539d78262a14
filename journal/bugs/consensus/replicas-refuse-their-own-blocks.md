# Replicas refused a stamp that they had stored

**Found by** an independent test of replicas and their clocks.

**How it showed.** Three wall clocks were an hour ahead for a second, while two replicas were down. Two of the three then lost their `clock` files, and started with the two that had been down. The four made no block in 40 s, and refused 20 leaders.

**Cause.** The check of stamps relied on objectors never having stored the stamp, so that they could elect a leader without it. A restarted replica executes nothing past its snapshot until something commits, so only `clock` told it of its last blocks. The two that held those blocks objected to each other, and only they could be elected.

**Fix.** A replica knows the last stamp in its log, from its start on, and objects to nothing up to it. Its vote counts as a clock one tolerance below that stamp, which is the least that it can have read then. So a liar gains nothing by repeating the step.
Raising the clock itself was rejected: the block may be false and never commit, and the replica would then find every honest leader late.

**Cost.** Such an opinion is eight bytes longer. 0.5.0 cannot read it, and counts its sender as down after 2 s, which also objects to nothing.

**Test.** `replicas_that_have_lost_their_clocks_do_not_refuse_the_stamps_in_their_own_logs` and `a_stored_stamp_gets_no_objection_and_a_later_one_does`.
