# A guardian who could not cancel passed inspection

**Found by** an independent test of the vault. The founder made new guardians wait for 100 years. `deposit` accepted the vault, and a false request took all 10,000 tokens while the guardian ran.

**Cause.** The reserve's roles were read without the time at which each starts.

**Fix.** Each member has its start, and a log that only changes its delay does not bring that forward. Only a payer may start later, and by at most the notice. A guardian also asks the contract for its own role, and reports `cannot_cancel`.

**Test.** `a_founder_who_uses_the_reserve_before_it_has_roles_gets_no_deposit`.
