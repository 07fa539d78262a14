# Python calls waited out an outage unsigned, and then ran

**Found by:** the independent check of the clients, script `clients/calls-wait-out-an-outage-unsigned`.

**How it showed:** A stop order, a price report and a payout were signed 23 s after their calls, with a deadline of 10 s or 2 s.

**Cause:** The deadline started at signing, after reads that wait for the whole patience.

**Fix:** Every call takes the time on entry and passes it down. A command that is already late is refused unsent. A call for many liens
stops sending to a ledger once one command has missed its deadline there.

**Cost:** A slow first read can now end in `deadline_passed`.

**What failed on the way:** A context variable was rejected, since a signal handler's cancel would inherit the time of the call that it
interrupted.

**Test:** `test_what_a_call_reads_first_uses_up_its_deadline`, `test_commands_for_many_liens_do_not_wait_out_an_outage` and
`test_loading_markets_uses_up_an_orders_deadline`.
