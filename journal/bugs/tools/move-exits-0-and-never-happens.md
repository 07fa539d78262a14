# `sub-account move` exited with 0 for a move that never happened

Found by an independent test of the links.

**How it showed.** With the relay away for 20 s, the command succeeded, and the venue later refused the request as late.

**Cause.** The exit status ignored whether the units had arrived, and refusals on the feed were not read.

**Fix.** It exits with 4 unless it sees them arrive, and gives the code of any refusal. Status 1 would promise that nothing changed, but a refusal does not name its request, and may be an earlier release's.

**Cost.** It waits up to 15 s, where it waited 3.

**Test.** `a_move_that_is_not_seen_to_arrive_does_not_pass_for_done`.
