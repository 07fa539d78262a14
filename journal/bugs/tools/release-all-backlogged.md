# A release was refused for a seizure that it only planned

**Found by.** The independent check of the money rules, script `money/release-all-backlogged`.

**How it showed.** A flat account got `backlogged` for as long as another link was stale.

**Cause.** The planned seizure was on a lien that backed no new risk, so what was spare seemed unknown.

**Fix.** Such a release waits only for a seizure whose result is on its way, and otherwise frees what is spare.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_release_of_all_does_not_wait_for_a_seizure_that_it_only_plans`,
`a_debt_is_taken_from_a_fresh_link_first_and_the_rest_can_be_released`.
