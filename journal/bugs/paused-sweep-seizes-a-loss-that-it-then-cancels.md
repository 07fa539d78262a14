# A paused sweep seizes a loss that it then cancels

**Found by:** an independent test of the core.

**How it showed:** $11,216 was seized that was not owed.

**Cause, by reading:** During the pause debts are seized at the marks, and the sweep then closes the positions at the anchors.

**Fix:** None yet, and it has no test.
