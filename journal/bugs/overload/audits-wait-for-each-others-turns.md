# Audits wait for each other's turns

**Found by.** An independent test of the fix that reserves turns at exports, which caused it.

**How it showed.** With two replicas down, three audits that started within 0.2 s each took over 60 s, and then succeeded.

**Cause.** `start_export` keeps the turns that it has while it waits for more, until their leases end.

**Fix.** None yet. Reserving in the order of seats should end it. The fix stays, since before it a stranger could keep an audit out for good.

**Test.** None yet.
