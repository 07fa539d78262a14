# `order` exited with 1 after a venue of version 2 had cancelled its own order

**Found by:** the independent attempt to break the fixes to the edges.

**How it showed:** A refused order had cancelled a resting one of the same account, and the status said that nothing changed.

**Cause:** The command's check was removed when version 3 stopped doing that, but a new program may meet an older venue.

**Fix:** After a refusal it asks a query that version 2 cannot read, and then exits with 4.

**Cost:** One read after a refusal. Against version 2 every refused order exits with 4.

**What failed on the way:** Nothing.

**Test:** `an_order_that_version_2_refuses_is_not_said_to_have_changed_nothing`.
