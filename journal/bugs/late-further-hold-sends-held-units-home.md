# A late further hold sends held units home

**Found by.** An independent test of the fixes to the money rules.

**How it showed.** The pool held 104 FERRO, enough for a debt of $4,059. The relay stopped, a lower price was reported, and the further hold landed late. Pooled units went back to the debtor, and its debt went bad.

**Cause.** A further hold takes its share of the debt when it is issued. A late one kept that share with no units, and the older records returned their surplus.

**Fix.** In part. A late hold passes its share to the owner's earlier held units, if those are all confirmed. The audit does the same.

**What remains.** If the price is accepted before the late result arrives, the older records have already returned their surplus. A full fix must settle none of an owner's records while its further hold is unconfirmed. Further holds stay, since the loss that they prevent needs no fault of a link.

**Test.** `a_late_further_hold_leaves_its_share_to_the_units_in_the_pool`. Expected to fail: `held_units_stay_until_a_further_hold_has_its_result`.
