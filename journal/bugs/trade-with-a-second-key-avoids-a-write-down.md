# A trade with a second key avoids a write-down

**Found by:** an independent test of the core.

**How it showed:** Two equal winners gave $37,457 and $53.

**Cause, by reading:** Cash transfers are refused in a deficit, but a trade away from the mark moves a gain just as well.

**Fix:** None yet, and it has no test.
