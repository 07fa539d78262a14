# An audit from an export objected to a sound repair

**Found by** seed 75 of the audit's random histories of firms.

**How it showed.** The audit reported `wrong_repair`, "a statement that differs was taken to agree". An audit of the same history from its founding was clean.

**Cause.** An export gives no expiry for a lien that has only an unconfirmed seizure left. The audit took it to last for ever, and so missed it in the statement after it had expired.

**Fix.** For such a lien, the audit takes the venue's word on whether it has expired.

**Test.** `a_lien_that_was_seized_whole_before_an_export_may_expire_before_a_repair`.
