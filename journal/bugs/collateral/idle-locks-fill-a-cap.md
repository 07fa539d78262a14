# Idle locks can shut newcomers out of an asset

**Found by.** The independent review of the documented limits.

**How it showed.** One party that locks half of a supply cap has every newcomer's lock returned.

**Cause.** The cap goes to whoever comes first, and bounds what a minted asset can cost others.

**Fix.** Not fixed. It ties up $25 million at the default cap, holders can still double their claims, and operators can raise the cap.

**Cost.** None.

**What failed on the way.** Making room by releasing the claims of accounts with no position, order or debt was built, and passed the test. One bid of $10
defeated it, and a stranger's lock then pushed out an honest trader who had yet to trade. A limit for each account is avoided with more keys, and keeping part
of the cap for small locks with many small locks.

No rule can do better. At a full cap the venue must refuse the newcomer, take credit from a holder, or pass the bound. Keys cost nothing, so one party can look
exactly like many honest holders with spare margin, or like many honest newcomers. Half a cap is enough only because the rest is kept for holders' top-ups.
Giving that up would double the price of the attack, and let it block those top-ups too.

**Test.** It is a [known limit](../../../docs/guarantees.md#money), and `shutting_newcomers_out_ties_up_half_a_cap_until_operators_raise_it` shows its bound.
`idle_locks_shut_no_newcomer_out` is expected to fail.
