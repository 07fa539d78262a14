# `history verify` passed a damaged id

**Found by** an independent test of the history.

**How it showed.** It missed damage to the random half of `backup.id`, and a damaged or lost `segments/.backup.id`.

**Cause.** It never compared the two files.

**Fix.** It makes the comparison that a drop makes.

**Cost.** A backup whose segments' disk is away now gets this error in place of a list of missing segments.

**Test.** `a_backup_whose_two_ids_differ_fails_verify_until_it_is_confirmed` in `crates/access/history/tests/history`.
