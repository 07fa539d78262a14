# A late further hold sends held units home

**Found by.** An independent test of the fixes to the money rules.

**How it showed.** The pool held 104 FERRO, enough for a debt of $4,059. The relay stopped, a lower price was reported, and the further hold landed late. Pooled units went back to the debtor, and its debt went bad.

**Cause.** A further hold takes its share of the debt when it is issued. A late one kept that share with no units, and the older records returned their surplus.

**Fix.** A late hold passes its share to the owner's earlier held units, if those are all confirmed. None of an owner's records in an asset is settled while it has a hold of that asset in flight, so those units are still there. The audit requires both.

**Cost.** On a dark link, the owner's provisional cash frees nothing until that link is back, even once the price is accepted. Nothing new is stored.

**Not covered.** A repair settles all that is in the pool before it compares its statement, and does not wait for a hold. This is from reading, and was not run.

**Test.** `a_late_further_hold_leaves_its_share_to_the_units_in_the_pool` and `held_units_stay_until_a_further_hold_has_its_result`.
