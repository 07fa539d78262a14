# A command that was refused as `deadline_too_far` ran later

**Found by:** the independent check of known faults, script `known/w28-refused-then-runs`.

**How it showed:** `execute` raised `Refused`, and a copy that a proxy had kept moved the funds six seconds later.

**Cause:** Both clients took their own copy for the only one.

**Fix:** That answer is an unknown outcome in Python, and in Rust whenever a gateway is in the path.

**Cost:** A deadline of over 60 s gives an unknown outcome in place of a refusal.

**What failed on the way:** Nothing.

**Test:** `a_gateway_may_keep_a_command_whose_deadline_is_too_far` and `test_a_deadline_too_far_is_no_refusal_since_a_copy_can_run_later`.
