# A wrong report of a fall holds units

**Found by.** It was a documented limit of 0.3.0.

**How it showed.** A debtor's claim lapsed while most reporters showed a false fall. More units were seized than the debt needed, and came back only when the report was corrected.

**Cause.** Until the lien has expired, a true fall and a false one can give the same blocks.

**Fix.** [Overtime](../../overtime.md). The units stay in the lien until the report is judged. They are held only if that takes longer than the overtime.

**Test.** `a_wrong_report_holds_no_units`. `it_is_never_bought_at_a_wrong_report` shows the bound at a lien's end.
