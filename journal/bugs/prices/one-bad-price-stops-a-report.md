# One bad price stopped every other

**How it showed.** A reporter that named one unlisted market, or gave one price of zero, had all its prices go stale.

**Cause.** The venue checked the whole report before it took any of it. So did the clients, for names and numbers.

**Fix.** Version 4 takes the good prices and names the others in the receipt. The clients leave out what they cannot sign, and warn. A report with no good price is still refused.

**Cost.** A program that relied on the refusal must now read the warning or the receipt.

**Test.** `a_bad_price_stops_no_other_in_its_report`, and `test_reports.py`.
