# The audit said that a lapse freed more margin than its credit

**Found by.** The drill `short-fuse`, in CI on a busy machine.

**How it showed.** `P4 false_breach`: a close freed $0.269064 of margin for $0.142634 of lapsed credit. Eight more runs were clean.

**Cause.** The audit's margin to free must never be below the venue's. Reading found five ways in which it could be, all the audit's mistakes.
The run's records were not kept, so it is not known which one it met. The first gives the same message, and needs only that drill's traffic.

1. Closes end an account's gap, and the venue forgets what they freed. An unconfirmed seizure keeps the claim, which is then renewed or replaced. The audit went on taking the freed margin off the next lapse.
2. A release whose debt takes the whole lien makes spare credit used. The audit saw no release, since nothing was dropped.
3. The venue carries the credit of a lapsed claim that is released. The audit did not.
4. The venue clears the carry of a flat account when it next reviews it. The audit did so at the fill, although a position can be opened again before that review.
5. A seizure in a grace takes used units first, and so cancels margin that was freed for them. The audit took unused ones first.

**Fix.** The audit follows the venue in each. For the first, it gives freed margin back only if the account may have had no gap, and only as fast as the lapsed credit stops counting.

**Cost.** In each block, the audit values the accounts that still count freed margin.

**Test.** For the first, `a_lapse_that_was_covered_and_then_renewed_takes_nothing_off_the_next` and `a_lapse_that_was_covered_and_then_replaced_takes_nothing_off_the_next`.
For the second, `a_release_uses_a_spare_lock_although_a_debt_leaves_nothing_to_release`. The other three have no test of their own.
