# One bad price dropped every price in its line

**Found by.** Rebuilding other products' public bug reports.

**How it showed.** A feed wrote `null` for one market. Every price went stale, and a stop in another market fired late.

**Cause.** The oracle read a line of JSON into one result, so the first error discarded the rest.

**Fix.** Each price is read or skipped by itself. Lines are read as JSON5, since Python writes a missing number as `NaN`, which is not JSON.

**Test.** `a_bad_price_leaves_the_others_in_its_line`.
