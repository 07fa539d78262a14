# A sweep in a short outage passed for done

Found by an independent test of the clients.

**How it showed.** `sub-account sweep` left every lien locked, and exited with 0.

**Cause.** Only its second survey had to be complete, and the first picks the liens.

**Fix.** Both must be.

**Cost.** None.

**Test.** `a_sweep_that_could_not_list_the_liens_at_first_does_not_pass_for_done`.
