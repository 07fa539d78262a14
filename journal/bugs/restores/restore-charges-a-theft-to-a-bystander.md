# A restore charges a theft to a bystander

**Found by:** an independent test of restores.

**How it showed:** Four stolen chain keys took 1,500 from a vault's float, and named a bystander in the memo. The open gate charged nobody. After a restore from before that, the bystander's units were burned.

**Cause:** The outside's log does not tell a theft from a payment that lost blocks issued.

**Fix:** Open. A restore from the observers' newest copy has the theft already, and charges nobody. For an older one, the operators would have to name the slots that charge nobody, which needs a new operation. That was not built.

**Test:** `a_theft_that_is_read_again_is_charged_to_nobody`, which is expected to fail.
