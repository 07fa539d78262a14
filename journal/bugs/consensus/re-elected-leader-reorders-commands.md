# A leader that was elected again ran a command ahead of an earlier one

**Found by:** a lead of the independent check of clients' records, reproduced by the test below. It did not show in 80 tries on real
processes.

**How it showed:** A replica refused one command as `not_leader`, was elected, and ran the next on that connection. The client's resend of
the first then ran second.

**Cause:** The client gives up a connection when the refusal arrives, but its later commands are already on their way.

**Fix:** A leader closes a connection that brings a command after one was sent away. The client sends both again, in order.

**Cost:** A client that keeps such a connection must reconnect once.

**What failed on the way:** Nothing.

**Test:** `a_re_elected_leader_runs_no_command_ahead_of_one_that_it_sent_away`.
