# A history's reports omitted an order's options

**Found by:** a review of the journal.

**How it showed:** A finished order's report did not show its bracket, trail, expiry or group, and a leg's did not name its entry.

**Cause:** The history dropped them as it read each block.

**Fix:** A report has `options` and `entry`. They are stored behind a flag, so older reports read as before.

**Cost:** 0.3.0 cannot read a report with options. An independent test of this fix found that a gateway could then not go back, so they are kept only from version 5.

**Test:** `a_report_keeps_an_orders_options_and_a_legs_entry_once_0_3_0_cannot_return`.
