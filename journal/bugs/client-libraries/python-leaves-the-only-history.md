# With a ledger down, Python left a good history for a worse one

**Found by:** an independent tester of this round's fixes, with `python-leaves-the-only-history`.

**How it showed:** `history` raised `history_off` from the second gateway, and so did `fills` for good. With a cut-off second gateway it
gave an empty list.

**Cause:** An incomplete answer moved the whole client, another gateway's refusal escaped, and the last incomplete answer was kept.

**Fix:** Only a whole answer elsewhere moves the client. `history_off` and `risk_off` send a call to the next gateway, and the incomplete
answer that goes furthest is kept. A feed changes gateway by itself.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `test_a_silent_ledger_never_sends_a_client_to_a_worse_history` and
`test_an_answer_without_a_ledger_is_taken_only_if_no_gateway_has_a_whole_one`.
