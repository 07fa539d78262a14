# Replacing a guardian left none for a week, and stopped deposits

**Found by** an independent test of the vault, which followed the manual. The old guardian refused the new file, the new one had no role yet and said nothing, and a false request took all 9,500 tokens. `deposit` refused both files for the seven days.

**Cause.** The guardian's start, its alarms and inspection all took the file for what was in force.

**Fix.** They go by what is [in force](../../in-force-and-wanted.md), and accept the notices that lead to the file. A guardian runs for as long as the chain lists it. `vault apply` removes nobody before every successor can take over.

**Test.** `deposits_and_cancellations_go_on_while_every_role_is_replaced` and `a_guardian_is_not_removed_before_its_successor_can_cancel`.
