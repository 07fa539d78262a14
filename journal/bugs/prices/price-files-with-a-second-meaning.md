# Four kinds of price file were misread

**Found by:** an independent test of a trading firm's work.

**How it showed:** A file that was cut off gave 900 for 90,010. `2025013123` was read as Unix seconds. Bars in the order open, close, high, low could give the low. `1,001.5` before an optional `note` gave 1.

**Cause:** Every row of these fits the reading that was tried.

**Fix:** Each is refused with its cause, and `note` is never a market. Many programs end no last line, so that is refused only if it ends in a price that is shorter than one above it, or not over half of the one before.

**Cost:** Some whole files need a line end added. A cut that leaves a price as long as any above it, and so loses only further decimals, is not seen.

**Test:** `a_file_whose_rows_all_fit_is_refused_if_it_may_mean_something_else`.
