# A shed "cancel and close" bars itself when it is resent

**Found by:** an independent test of cancels in overload.

**How it showed:** 18 such calls were refused for good as `overloaded`, long before their deadlines.

**Cause:** The resend counted as a later cancel of its own shed copy.

**Fix:** A command never bars itself, at a gateway or a leader.

**Cost:** None.

**Test:** `a_shed_cancel_and_close_does_not_bar_itself`.
