# A keeper missed returned top-ups while another ledger was dark

**Found by.** An independent check of the clients, as `keeper-burns-budget-while-a-ledger-is-dark`. Its script was lost, so the test
reproduces it from the name.

**How it showed.** At a full cap it topped up again and again. `lock` said that the venue had not heard.

**Cause.** Each look at one lien waited for every ledger, so the time for finding out ran out.

**Fix.** Only the lien's own ledger is read, and the keeper asks for the room first.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_keeper_spends_no_budget_on_what_a_full_cap_would_send_back`, `a_lock_says_what_came_back_even_while_another_ledger_is_dark`.
