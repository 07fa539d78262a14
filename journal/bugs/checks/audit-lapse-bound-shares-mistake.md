# The audit's bound on lapses shared the venue's mistake

**Found by** the independent checks of the money rules, scripts `money/late-lock-closes-positions`, `links/lapse-on-arrival` and `known/j37-lapse-counted-twice`.

**How it showed.** A lock that arrived lapsed closed positions, and a claim that lapsed twice freed its credit twice. The audit and the money search accepted both.

**Cause.** Both took the credit that a lapsed claim would give for credit that it had given, and both forgot what had been freed once a stage went back.

**Fix.** For version 3 the audit counts the units that are surely unused, remembers what was freed until the account next uses its credit, and clears the bound when the account has no gap. The search counts only liens that were used or stood in for one, and each of them once.

**Cost.** The audit's figure is an upper bound. Locks from before it started or resumed count as used.

**What failed on the way.** Nothing.

**Test.** `a_claim_that_lapses_twice_frees_its_credit_twice` and `a_lock_that_arrives_lapsed_closes_a_position` in `crates/checks/audit/tests/audit/backing.rs`.
