# Where signature checks are scarce, answers still took seconds (partly open)

**Found by** offering 25,000 single orders a second to a cluster on two cores of a busy machine.

**How it showed.** The p99 of answers was 3.5 and 8.5 s in two runs, and about 4,000 outcomes were unknown in each.

**Causes and fixes.** They were made together, so none has a figure of its own.

| Cause | Fix |
| --- | --- |
| A batch's check took 140 ms, so its orders were shed as they came out | An order always has 20 ms after its check |
| The leader changed with 16,000 orders in doubt, and clients resent them whenever they were shed | A client or gateway asks for the signed outcome after the deadline |
| Expired orders waited without limit on the smallest share | They are shed like others |
| Closes queued, with their signers' cancels behind them | They get as many checks as cancels, and one with a cancel behind it may be shed. The client does not resend that one |

**Still open.** Two later runs of a debug build gave 5.7 and 1.07 s, while it served 5,300 and 8,200 orders a second. One with 14,000 offered gave 0.84 s.
In the worst, orders expired although the leader's own queues were mostly short, and that was not traced. A quiet trader's median was 0.3 s, about half of it
in its check, where up to three batches wait for each thread. In every run the leader gave up its place for being slower than its followers.

**Tests.** `an_order_that_was_long_in_its_check_is_not_shed_as_it_comes_out`, `a_close_that_was_kept_is_shed_once_a_cancel_waits_behind_it`,
`an_order_that_a_new_leader_sheds_is_asked_about_after_its_deadline_and_not_resent` and `a_shed_order_is_not_resent_behind_its_cancel`.
