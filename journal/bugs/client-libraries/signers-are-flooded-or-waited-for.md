# Outside signers were flooded, starved or waited for without end

**Found by** an independent test of the clients, and an independent test of users' situations.

**How it showed.** `extend --all` started 100 signer programs at once, and extended 19 to 40 liens. After 40 hung signatures Python no longer asked a sound signer. A program that left an agent running never answered.

**Cause.** Commands for many liens had 512 in flight for any key. Python signed in asyncio's pool of 32 threads. The command line read a program's output to its end before it looked at its status.

**Fix.** Those commands ask an outside signer one at a time, Python takes a thread for each signature, and a program's output ends with the program.

**Cost.** With an outside signer, each lien waits for a signature and a commit.

**Tests.** `commands_for_many_liens_ask_an_outside_signer_one_at_a_time`, `test_signatures_that_hang_keep_no_later_one_from_being_asked_for` and `a_program_signs_for_an_issuer_an_owner_and_operators_and_a_bad_one_sends_nothing`.
