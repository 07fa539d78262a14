# Idle locks can shut newcomers out of an asset

**Found by.** The independent review of the documented limits.

**How it showed.** One party that locks half of a supply cap has every newcomer's lock returned.

**Cause.** The cap goes to whoever comes first, and bounds what a minted asset can cost others.

**Fix.** Not fixed. It ties up $25 million at the default cap, holders can still double their claims, and operators can raise the cap.

**Cost.** None.

**What failed on the way.** Two ideas were dropped on paper. A limit for each account is avoided with more keys. Returning unused claims
to make room is avoided with one small trade, and would let a stranger push out an honest trader's rescue. Keeping part of the cap
for small locks is avoided with many small locks. Keys cost nothing, so the venue cannot tell one party from many newcomers, and any cap
that bounds the loss can be filled.

**Test.** `idle_locks_do_not_shut_a_newcomer_out_of_an_asset`, which is expected to fail.
