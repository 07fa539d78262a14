# In lasting overload through a gateway, the venue served nothing

**Found by:** the independent check of known faults, script `known/j5-overload-through-a-gateway`.

**How it showed:** Trades fell from 6,000 a second to none, and a million commands passed their deadlines.

**Cause:** The gateway stopped reading a connection below the point where it would shed, so commands grew old in the client's queue.

**Fix:** A connection that has been full for 2 s is read again, and what does not fit is refused before its signature is checked. Cancels
have room of their own.

**Cost:** A client that keeps over 1 MiB in flight for 2 s now gets `overloaded`.

**What failed on the way:** Nothing.

**Test:** `a_burst_waits_and_lasting_overload_is_shed_but_for_cancels`.

## It came back

Once orders were shed by their wait, the script failed again: trades stopped after 40 s. A client believes no gateway's `overloaded`, so it asks a replica to sign the outcome of each shed order.
That made 35,000 questions a second, and a gateway stopped reading a connection at 64 unanswered ones. Later orders waited behind them in the client until they had expired.

A gateway now queues 2,048 such questions and refuses more, so it goes on reading. The client asks 1,024 at a time, and reports an unknown outcome for an order that gets no turn within 2 s.
A window of 32 in the client alone was not built: at a round trip of 150 ms it would confirm only 200 refusals a second.

That put the collapse off to 60 s. Each `deadline_passed` also made the client read the ledger's clock again, and all new commands waited for the answer. It now does so only if its own clock had not yet passed that deadline.

**Tests:** `questions_about_outcomes_that_nobody_answers_do_not_stop_a_connection_being_read`, `a_command_that_was_simply_late_makes_no_later_one_wait_for_the_clock`.

The script then passed two runs of two on a quiet machine, at 3,700 to 6,800 trades a second. It still failed once at a load average of 230, where other programs shared the replicas' one core.
Most shed orders end as `outcome_unknown`, since the replicas cannot sign outcomes that fast.
