# Python's `resend` raised `Refused` for a command that ran

**Found by:** the independent check of the clients, script `clients/resend-says-refused-for-one-that-ran`.

**How it showed:** A standby gateway's `other_site` was taken as the command's outcome, so the treasurer paid again.

**Cause:** The transport counted a resend's first attempt as the command's first copy.

**Fix:** For a resend, only a refusal that names a block is final.

**Cost:** A saved command with a bad signature is an unknown outcome, whose message gives that cause.

**What failed on the way:** Nothing.

**Test:** `test_a_gateways_own_refusal_of_a_resend_settles_nothing`.
