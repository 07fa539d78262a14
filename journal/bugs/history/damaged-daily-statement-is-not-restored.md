# A damaged daily statement was neither noticed nor restored

**Found by** an independent test of the history.

**How it showed.** `verify` and `restore` exited with 0, and left a file that was cut short.

**Cause.** Statements were copied by name alone.

**Fix.** Each has its SHA-256 beside it. `verify` checks it, and a restore or a backup by hand replaces a copy that fails it.

**Cost.** Those commands read every statement. Two copies from 0.3.0 that already differ get no checksum, and are both left as they are.

**Test.** `a_damaged_daily_statement_is_mended_from_its_other_copy_or_reported` in `crates/access/history/tests/history`.
