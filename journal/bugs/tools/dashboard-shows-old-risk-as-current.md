# The risk page showed old figures as current

**Found by.** The independent check of the dashboard in a browser, finds 1 and 3.

**How it showed.** In a pause of the venue the charts stayed bold and reached the right edge, and "Nearest to a breach" stood still with no
mark.

**Cause.** A panel was stale only if its request failed, and these answer from what the gateway has kept.

**Fix.** Both go by the age of their stamp, on the gateway's clock and on the browser's. The charts end at the present.

**Cost.** At full size a copy is reused for over 12 s, so that panel is then marked part of the time.

**What failed on the way.** Nothing.

**Test.** `test_the_risk_page_says_that_it_is_stale_in_a_pause_and_then_catches_up`.
