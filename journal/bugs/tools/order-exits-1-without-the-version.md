# A refused `order` exited with 1 when it could not learn the venue's version

**Found by:** the independent check of clients and tools, script `order-exits-1-when-the-version-is-not-learnt`.

**How it showed:** Version 2 had cancelled one of the trader's own orders, and the gateway died just after the refusal.

**Cause:** No answer was taken for version 3.

**Fix:** Status 1 needs version 3's answer.

**Cost:** A venue that falls silent just after a refusal gives status 4.

**What failed on the way:** Nothing.

**Test:** `nor_is_one_from_a_venue_that_does_not_say_its_version`.
