# The audit rejected a lost lien that was being seized whole

**Found by.** The simulator, seed 35238.

**How it showed.** It reported `wrong_repair` for a difference that the venue rightly listed.

**Cause.** A repair [now counts seizures in flight](../tools/differences-omit-top-up.md), and the audit looked only at liens that still had a claim.

**Fix.** It looks at the others too.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_lost_lien_is_a_loss_even_if_all_of_it_is_being_seized`.
