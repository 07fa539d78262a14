# A power cut lapsed every claim until its link answered

**Found by** two independent testers of a fix for [clocks that went back](clocks-back-credit-outlives-lien.md), scripts `power-cut-lapses-and-charges`, `power-cut-blocks-closing`,
`power-cut-sets-off-keepers`, `power-cut-makes-a-crowd`, `power-cut-in-a-grace-closes-at-once` and `power-cut-seizes-a-long-lien`.

**How it showed.** The venue lost power for 3 s, with right clocks, and a relay was late. Healthy traders had their unrealised losses seized, could not close, and were counted as a crowd in breach. Keepers spent their budgets.
One trader was closed out within seconds, since an earlier grace was nearly over.

**Cause.** That fix made every claim `lapsed` until its link echoed, and relied on the grace to excuse it. Many rules, and every client that watches equity, act on a lapse that a grace excuses.

**Fix.** It was undone, as worse than the bug that it fixed. Such claims are `expiring` instead, and keep their credit for half a window.

**Cost.** That bug is open again.

**What failed on the way.** Exempting such lapses from seizure was built and passed its tests. Each other rule needed an exception of its own, and none could reach other people's clients.

**Test.** `a_power_cut_seizes_nothing_from_a_long_lien_and_lets_its_owner_close` and `a_power_cut_late_in_an_earlier_grace_still_leaves_half_a_window` in the venue crate.
