# A history's reports omitted an order's options

**Found by:** a review of the journal.

**How it showed:** A finished order's report did not show its bracket, trail, expiry or group, and a leg's did not name its entry.

**Cause:** The history dropped them as it read each block.

**Fix:** A report has `options` and `entry`. They are stored behind a flag, so older reports read as before.

**Cost:** About 100 bytes for each report in memory. 0.3.0 cannot read a report that has them.

**Test:** `a_report_keeps_an_orders_options_and_a_legs_entry`.
