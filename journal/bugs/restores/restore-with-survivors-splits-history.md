# After a restore with survivors, the history had other fills than the ledger

**Found by:** the independent checks of the history and of operators, scripts `history/restore-from-cut-off-survivors`,
`history/restore-keeps-lost-entries` and `operators/history_after_survivor_restore`.

**How it showed:** A fill that stood was missing, lost transfers were not marked undone, no gap was named, and statements failed for good.

**Cause:** The history took every block up to `Restore::kept` to be the one that it had stored. A survivor's log can end in uncommitted blocks whose
numbers the others used again.

**Fix:** The history keeps where each term began. At a restore it reads the ledger's last 4,096 kept blocks, and goes back to before the first of
another term. Where a term is not known, as in summaries and released files, it compares stamps and entries.

**Cost:** One more read at a restore. If the ledger has dropped those blocks too, they cannot be compared, and are [named as a gap](../history/uncompared-blocks-stand-outside-the-gap.md).

**What failed on the way:** Comparing only the first block of each of the history's terms misses a survivor whose own term began in the middle of one.

**Test:** `blocks_that_a_restore_kept_by_their_numbers_alone_are_undone` in `history`.
