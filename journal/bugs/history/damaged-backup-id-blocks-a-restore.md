# A damaged `backup.id` made a sound backup unrestorable

**Found by** a lead from an independent test of the operator's tools.

**How it showed.** `restore` failed, and blamed `history.sqlite`.

**Cause.** The id is the only check of the deployment in the live file, and was always believed.

**Fix.** The backup's notes of paths name the deployment too, and decide which is damaged. `verify` names the id, and `restore` goes on.

**Cost.** None.

**Test.** `a_backup_whose_id_is_damaged_says_so_and_can_be_restored` in `crates/access/history/tests/history`.
