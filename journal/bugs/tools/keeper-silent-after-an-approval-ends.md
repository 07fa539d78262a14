# A keeper said that all was well after an approval ended

**Found by.** Rebuilding other products' public bug reports.

**How it showed.** With one of two approvals ended, `keeper run --once` exited with 0 while that asset's lien lapsed.

**Cause.** It looked only at the liens that it was approved to renew.

**Fix.** It looks at every live lien. One that stops backing new risk within a day, in an asset with no keeper, is reported as `approval_missing`.

**Test.** `a_keeper_complains_while_a_lien_is_due_that_it_may_not_renew`.
